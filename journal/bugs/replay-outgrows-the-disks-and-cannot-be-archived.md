# A replay that lacked room locked a finished job's results

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** One snapshot of 25 was damaged. The job went back, paused for lack of room, and refused the `archive`
that its reason asked for.

**Cause.** All output was made a second time beside the first, and nothing ended a replay that could not go on.

**Fix.** A second snapshot goes as soon as either is fully protected, and the job goes forward once the lost one has
been made. A replay that is held up returns to the last save, and is tried again after 10 minutes.

**Test.** `WeakSaves.AReplayThatIsHeldUpLeavesTheLastSaveWithinReachForAWhile`, which holds it up by a pause.

**Cost.** None.
