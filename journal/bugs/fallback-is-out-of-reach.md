# A sound fallback could not be used

**Found by.** A model that read the new fallback, and tried to break it on real clusters.

**How it showed.** Three ways. After a change of layout the job waited for its lost worker to be removed, and `node
remove` waited for the save to be rebuilt. A job that had started from the lost save stayed lost after its parent had
made that save again. And a cancelled job's fallback could not be had at all.

**Cause.** `node remove` knew nothing of fallbacks, a start names one dataset, and a cancelled job never runs.

**Fix.** `node remove` does not wait for unreadable data that has a readable fallback, and `resume --new-realisation`
ends the wait too. A start that is lost is replaced by its parent's new save of that step. A new job can start from a
fallback's step. A cancelled job [now computes its lost save again](lost-weak-save-after-cancel-or-amend.md).

**Test.** `WeakSaves.AWorkerWhoseSaveHasAFallbackCanBeRemoved`, `AJobThatStartedFromOneThatIsLostTakesTheNewOne` and
`ANewJobCanStartFromTheFallbackOfACancelledOne`.

**Cost.** None.
