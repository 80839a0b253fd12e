# A job started from a later snapshot than the one that it named

**Found by.** A model that tested the operator's tools.

**How it showed.** The snapshot of time 1 had been archived, and the job silently took that of 1.2.

**Cause.** Any snapshot within the longest possible step was accepted.

**Fix.** The save holds the size of its last step. The step before must not have reached the time.

**Test.** `a_later_snapshot_does_not_stand_for_one` in `test_meant_inputs.py`.
