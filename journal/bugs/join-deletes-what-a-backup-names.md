# A join deleted the records that a coordinator's backup named

**Found by.** A model that restored a backup under 0.3.0 and under the first build with joins. No release had the bug.

**How it showed.** For a job that had saved since the backup, 0.3.0's `archive` gave the probes up to the backup. With joins it gave none, and exited with 0.

**Cause.** The parts had been deleted after their join. The restored leader did not know the joined dataset, and had that deleted too.

**Fix.** A backup is taken while the coordinator is stopped. So the ledger notes the first term after all coordinators were down, and no
dataset of an earlier term is joined. Each such outage leaves a job the few datasets that it has then, until `archive` takes them.

| Other option, not built | Why not |
| --- | --- |
| No joins under a lone coordinator | Its memory would grow with each save again |
| Workers keep joined manifests, and a restored leader adopts them | It would also cover copies of a running coordinator. But it needs a new file and message, and a way to cut a dataset back to the restored job's step |

**Test.** `test_records_that_a_backup_may_name_are_not_joined`.
