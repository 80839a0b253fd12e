# `until_converged` ended before the wall was heated

**Found by.** A model that tested cases whose values change in time.

**How it showed.** A job reported its spin-up, and never reached the pairs that raised its wall.

**Cause.** The list of what may change the drive lacked the scalars' walls.

**Fix.** One visitor now gives every timetable of a case.

**Test.** `test_until_converged_waits_for_a_scalars_wall_to_change`.

**Cost.** A span in which a scalar's wall is ramped or cycled no longer converges.
