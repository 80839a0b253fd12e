# A restore needed a second `accept-loss`

**Found by.** CI, in one run of `test_a_backup_exports_a_job_that_has_been_archived_since[calls a later leader]`.

**How it showed.** `accept-loss` exited 0, and then the cluster stopped again, naming another worker.

**Cause.** The fix of [the drill](backup-that-was-tried-out-deletes-saves-unasked.md) made the order cover only the marks that had been
heard. A leader's last commit can reach one worker alone. If the order came before that worker's first call, it refuted the leader again.

**Fix.** The order waits until 3 s after the first refutation, by when every running worker has called.

**What lost.** A slack in time does not work, since commits can be any time apart. Recalling a worker that has nothing to delete would
throw away the only evidence of newer records. The first fix (f916d989) let the leader apply the order to the whole lost term. A testing model's
script for another bug showed that this deletes a finished job's save on the word of one retired worker, so it was taken back.
So a worker that was off, and has seen more than any other, still stops the cluster.

**Test.** `test_one_order_covers_a_worker_that_calls_a_moment_later`.
That wait does not help the test that failed, in which one worker is off. It left it to chance which worker had seen more, and so asked now and then for what the drill's test forbids. It now has
both cases: one order must do if the absent worker has seen no more, and a second must be asked for if it has. Both end with the old assertions. A model that had not written the change found the old test wrong, and the new pair as strict.

**Cost.** `accept-loss` can take 3 s longer.
