# In mid-upgrade a repair went to an old worker for ever

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** A job had finished on upgraded workers, and one of them was lost or drained. Every repair failed on a
worker of the earlier release, which cannot read the manifest.

**Cause.** The new owner was chosen without regard to its build, and the same one was chosen again after each failure.

**Fix.** Upgraded workers are preferred as owners, and one that has failed a shard is passed over until the others have
had their turn.

**Test.** `WorkersOfAnEarlierReleaseDoNotHoldItUp` in `tests/unit/leader/repair_test.cpp`.

**Cost.** None.
