# A replay without its workers ignored the save that had returned

**Found by.** A model that tested the later fixes to lost saves.

**How it showed.** The old save came back while too few workers were up to go on computing it. The job stayed paused,
and `export` waited, until the workers returned or the job was cancelled.

**Cause.** Going forward deleted what the replay had made. So it was allowed only when the old save was fully protected,
which so few workers cannot give.

**Fix.** Under [the one rule for fallbacks](../fallback-rule.md), going forward deletes nothing, so the job does it at
once.

**Test.** `WeakSaves.AJobWithoutItsWorkersTakesASaveThatHasReturnedAndKeepsWhatTheyMade`.

**Cost.** Both sets of output take disk until one is fully protected.
