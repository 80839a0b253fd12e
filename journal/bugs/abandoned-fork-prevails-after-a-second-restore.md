# Records that a restore had abandoned prevailed after the next restore

**Found by.** A model that read the fixes for restored coordinators.

**How it showed.** Two coordinators and the workers were restored while the third was off, and ran a job. The two were later restored from a backup
that had this job. Once the workers refuted that, both set it aside for the third's records, which lacked the job.

**Cause.** A disk that any restore had left behind prevailed over overruled disks. The verdict was taken to be against every restore in their past.

**Fix.** A copy marks the restores that were already vouched for when it was made. A verdict against it does not reach those.
Comparing the date of the workers' mark with that of the restore would be exact, but only with right clocks. It was not built.

**Test.** `test_one_that_missed_a_restore_does_not_prevail_after_the_next`.

**Cost and limit.** One more field. If backups are run with `--keep-saves`, copied once more, and only then refuted, a single newer folder no longer
prevails by itself. It waits, and names `sole-survivor`. If the first backup is restored again, nothing remembers the first restore, and the third's
records prevail as the newest that are left.
