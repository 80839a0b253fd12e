# Restored records keep an archived snapshot unless one leader hears enough of its workers (open)

**Found by.** A model that tested restores from outside; the lost disk by the model that wrote the rule.

**How it shows.** After a backup, `archive`, a restore and `accept-loss`, `export` waits for the snapshot and fails, if one of
its workers has lost its disk, or first calls a later leader. `forget` gives it up. Nothing is lost.

**Cause.** A snapshot is dropped once the workers that deleted it leave too little to read. Only the leader's memory has that
list, and a lost disk is not on it.

**Fix.** None for the lost disk. Counting every missing copy would report a snapshot that went with its disks as archived, which
`IsNotWhatWentWithADisk` forbids. The list is now [stored with the records](export-waits-for-what-was-archived-since-a-backup.md),
which mends the later leader.

**Test.** `test_a_backup_exports_a_job_that_has_been_archived_since` in `tests/system/test_restores.py`. What is left is `ArchivedSince.KnownIssue`.
