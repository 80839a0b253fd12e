# An upgrade could skip a snapshot

**Found by.** A model that tested the fixes to the queue and to trials from outside.

**How it showed.** 0.2.0 saved a job at step 300 of 0.02. After the upgrade, its snapshot at time 6 was never taken.

**Cause.** Those steps fall just short of 6. [The new build counts that as reached](snapshot-at-the-last-step-is-never-taken.md),
and so took the snapshot for made, while the old one would have made it at the next step. Planes already allowed for this.

**Fix.** Snapshots use the same mark in the save as planes do. My first version would have taken a regular snapshot twice,
for 0.2.0 allowed for rounding in those, and not in listed ones.

**Test.** `Solver.TakesTheSnapshotThatAnEarlierReleaseFellJustShortOf`.

**Cost.** None.
