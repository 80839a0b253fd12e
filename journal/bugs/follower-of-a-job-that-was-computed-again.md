# A job that waited for a recomputed parent ended every leader's term

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** A job was submitted with `--after` a parent that was computing a lost save again. When the parent
finished, each term ended at once, for good.

**Cause.** The parent was `finished` while it still let go of its second set of output. Starting from it then threw a
`Rejection`, which the scheduler does not catch.

**Fix.** That state is gone: which output counts follows from the job's record, so a finished job is never refused.

**Test.** `WeakSaves.AJobThatWaitsForOneThatIsComputedAgainStartsOnceThatHasFinished`.

**Cost.** None.
