# After a restore, `export` waited for a snapshot that had been archived since

**Found by.** A model that tested the operator's procedures from outside, as a lead.

**How it showed.** A job was archived after a lone coordinator's backup. After the restore and `accept-loss`, its `export`
waited for ten minutes and failed.

**Cause.** The restored records named a snapshot that the workers had deleted, which looked like machines that are down.

**Fix.** A worker deletes a dataset only when told to. So if workers that have obeyed the lost records lack it, on the
disks that the restored ones name, and no other worker has it, accepting the loss gives it up again. `logs` says so. It
must be unreadable without those workers, so nothing is given up that could have been exported. A list of deletions on
each worker would be proof instead of inference, but would grow with every save.

At first one leader had to hear from all those workers. Their names are now stored with the dataset, until they have a sound
copy again.

**Later.** That inference could lose data, and left a snapshot waiting if a holder came back with an empty disk.
[Receipts](../receipts.md) replaced it.

**Test.** `test_a_backup_exports_a_job_that_has_been_archived_since` in `tests/system/test_restores.py`, and
`ArchivedSince` in `tests/unit/leader/archived_test.cpp`.

**Cost.** None.
