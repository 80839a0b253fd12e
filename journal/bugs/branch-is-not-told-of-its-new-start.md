# A branch that had never saved was not told how to take its new start

**Found by.** A model that read the fallback's warnings. The simulation then showed it.

**How it showed.** The branch's start was lost, and its parent had made it again with other bits. It waited for the old machine, and
`status` did not name `resume --new-realisation`.

**Cause.** That advice was given only to a job with a fallback of its own.

**Fix.** It is also given once the parent has a save in the start's place.

**Test.** `WeakSaves.ABranchThatHasNeverSavedCanBeToldToTakeAStartWithOtherBits`.

**Cost.** None.
