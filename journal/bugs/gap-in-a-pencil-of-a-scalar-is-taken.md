# A gap in the middle of one writer's pencil of a scalar was taken

**Found by.** A model that tested the fix for [a half-written pencil](half-written-pencil-of-a-scalar-is-taken.md) from outside.

**How it showed.** A job started in silence with 9% of its scalar at 0.

**Cause.** Such a gap has a stair at each end, which was all that made zeros count as round.

**Fix.** The rule for round zeros was undone.

**Test.** "gap in a pencil" among the faults in `tests/system/test_foreign_starts.py`.

**Cost.** [Round zeros are refused](mixed-region-start-is-refused.md) again.
