# Returning workers go to the wrong job, or to none

**Found by.** A model that tested the fixes for racks.

**How it showed.** A resized job that had lost one worker took another job's too. And a worker idled for a job that grows only by two.

**Cause.** Workers are held back by their number alone, and only from jobs that have lost none.

**Fix.** A job takes as many as it has lost, and more only after the others have theirs. While too few are idle for a job to grow,
only those are held that it would still lack if every machine that is away returned. A first try counted only machines that are
down as away. A worker that has just returned is doubted for some seconds, and in those the resized job took the one that was held.

**Test.** `Growth.AResizedJobThatLostAWorkerLeavesAnothersAlone` and `Growth.NoWorkerIdlesForAJobThatCannotUseIt`.

**Cost.** If a job's machines return one by one while others stay down, a resized job may get them, as a queued one may.
