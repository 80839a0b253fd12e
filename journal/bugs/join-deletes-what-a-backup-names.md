# A join deleted the records that a coordinator's backup named

**Found by.** A model that restored a backup under 0.3.0 and under the first build with joins. No release had the bug.

**How it showed.** For a job that had saved since the backup, 0.3.0's `archive` gave the probes up to the backup. With joins it gave none, and exited with 0.

**Cause.** The parts had been deleted after their join. The restored leader did not know the joined dataset, and had that deleted too.

**Fix.** The restored leader has the joined dataset [split again](../splitting-joins.md). A first fix only left unjoined whatever
was older than the coordinators' last outage. That missed a copy of a running coordinator, and left a few more datasets with each outage.

A second bug showed on the way. `accept-loss` moves a job's attempt beyond any that the workers' files name, and took a joined
dataset's number, over 10^9, for one. The job's later records would have passed for abandoned joins, which are deleted.

**Tests.** `test_a_copy_of_a_running_coordinator_gets_back_what_was_joined_since`, and `Splits`.
