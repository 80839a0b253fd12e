# A cancel during a replay put the intact last save out of reach

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** A job went back for one lost file of probes, saved once, and was cancelled. No export or branch was
possible any more.

**Cause.** Going forward would have deleted the new records, so it was never allowed.

**Fix.** It deletes nothing now, and the cancelled job goes forward. `resume` makes the lost output again.

**Test.** `WeakSaves.ACancelStopsTheMakingOfLostOutputAndLeavesTheLastSaveWithinReach`.

**Cost.** None.
