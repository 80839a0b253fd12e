# A branch that had never saved could not be told to take a start with other bits

**Found by.** A model that read the fallback's code while it fixed other bugs. The leader's simulation then showed it.

**How it showed.** The branch's start was on a machine that was down, and its parent had made that step again on trial.
`resume --new-realisation` exited 0, and the branch stayed paused until the machine was removed.

**Cause.** Only jobs with a fallback were watched for a lost beginning, and the order counts only while one is lost.

**Fix.** A job whose start is all that it has is watched too.

**Test.** `WeakSaves.ABranchThatHasNeverSavedCanBeToldToTakeAStartWithOtherBits`.

**Cost.** None.
