# The newer folder was set aside after `--keep-saves`

**Found by.** A model that tested the operator's tools.

**How it showed.** Three backups ran after `accept-loss --keep-saves`. The workers then asked for the newer folder, which was put back, and replaced.

**Cause.** That order makes the backups count as vouched for, so the newer disk had not seen all their vouched ages.

**Fix.** A disk that [a restore has left behind](third-coordinator-ends-the-quorum-of-a-restored-cluster.md) waits for the workers' verdict on the
others, and prevails if they are refuted.

**Test.** `test_newer_folders_prevail_over_backups_that_no_worker_has_seen`, "without waiting".

**Cost.** What was done on the backups after that order is set aside with them.
