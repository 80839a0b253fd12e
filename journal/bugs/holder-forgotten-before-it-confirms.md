# A worker was forgotten as a holder while it still had its copy

**Found by.** A model, by reading, after a schedule had once said that a job let go of a save that survived three losses for one that
survived two. That schedule could not be played again, so it is not proven to have had this cause. The first test gives the same message.

**Cause.** A copy that was marked as bad was taken to be gone. But a new save also marks its copies on a worker that has just restarted,
and those are most often sound. If that worker left before the check, and the leader changed, the save seemed to lie only on the
others, and a weaker one replaced it. Likewise a worker that was told to delete a fallback for room was forgotten before it had obeyed.

**Fix.** Both are recorded as former holders until their inventories lack the dataset. The order to delete used to wait for the
forgetting to be stored, and so for the job's record before it. It now waits for the job's record itself.

**Test.** `UnconfirmedCopies.ASaveStaysForTheCopyOfAWorkerThatLeftBeforeItWasChecked` and `FallbackDeletedForRoom`. The model of the
store demanded that a worker be forgotten before it deletes, which was the bug, so it no longer does. It also refused an order that
was repeated just after the job had let go of that fallback altogether, which is harmless.
