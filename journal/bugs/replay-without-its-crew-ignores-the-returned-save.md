# A replay without its workers ignores the save that has returned

**Found by.** A model that tested the later fixes to lost saves.

**How it showed.** The old save came back while too few workers were up to go on computing it. The job stayed paused,
and `export` waited, until the workers returned or the job was cancelled.

**Cause.** Once a replay has saved, the job goes forward only when the old save is fully protected, which so few workers
cannot give.

**Fix.** Open. Going forward early is what lost output twice before. It needs both sets of output to be kept until one
is safe.

**Test.** `WeakSaves.KnownIssueAJobWithoutItsWorkersDoesNotTakeASaveThatHasReturned`, which is expected to fail.

**Cost.** None yet.
