# A restore needed a second `accept-loss`, though every worker had been started

**Found by.** CI, in one run of `test_a_backup_exports_a_job_that_has_been_archived_since[calls a later leader]`.

**How it showed.** `accept-loss` exited 0, and then the cluster stopped again, naming another worker.

**Cause.** The fix of [the drill](backup-that-was-tried-out-deletes-saves-unasked.md) made the order cover only the marks that had been
heard. A leader's last commit can reach one worker alone. If the order came before that worker's first call, it refuted the leader again.

**Fix.** The leader that takes the order also applies it to whatever the same lost term had committed before the order.

**What lost.** A slack in time does not work, since commits can be any time apart. Recalling a worker that has nothing to delete would
throw away the only evidence of newer records. Letting later leaders apply the order too would bring the drill's loss back, for a later
leader may run on a copy. So a worker that was off, has seen more than any other, and first calls a later leader still stops the cluster.

**Test.** `LateWitness`, and `SplitsOfAbsentJoins`, which needs one order again, as in 0.4.0.
The system test left it to chance which worker had seen more, and so asked now and then for what the drill's test forbids. It now has
both cases: one order must do if the absent worker has seen no more, and a second must be asked for if it has. Both end with the old assertions.

**Cost.** None.
