# A repeated farm started beside its wakes

**Found by.** A model that tested the flows and their branches.

**Symptom.** Four like turbines began with up to a third too much power.

**Cause.** Copies of a field are warped so that they part, which moved them off their turbines.

**Fix.** Along an axis in which anything stands in place, the copies are exact, and noise parts them.

**Test.** `test_a_flow_over_ground_is_repeated_in_its_place`.

**Cost.** Such copies take longer to part.
