# `accept-loss`, meant to end a wait, deletes saves

**Found by.** A model that tested the operator's tools.

**How it showed.** A coordinator on a backup advised `accept-loss` to go on without its workers. They came on just before the command, which then deleted a finished job's only save.

**Cause.** One request had two meanings, and the leader chose by its state when the request arrived.

**Fix.** The request says which it means, each piece of advice names its option, and an order that no longer fits is refused. Always requiring an option would be simpler, but would break the documented restore of a lone coordinator under running workers. So an order without one still deletes, but only where it plainly means that: this leader has given no such advice, and either it has shown the administrator its complaint, or no earlier term has passed without a commit, as a waiting one does. The first version asked instead for a worker that had been running all along. A model that tested the fix froze the workers and changed the leader, and the plain order deleted the save again.

**Test.** `RollCall.AnOrderToEndAWaitDeletesNothingOnceAWorkerHasShownNewerRecords` and `test_an_order_to_end_a_wait_deletes_no_save`.

**Cost.** A script that restores a whole stopped cluster may have to add `--delete-saves`.
