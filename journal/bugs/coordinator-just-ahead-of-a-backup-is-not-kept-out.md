# A coordinator that was a moment ahead of a backup kept its records

**Found by.** A model that tested 0.5.0.

**How it showed.** It missed a restore, returned, and its etcd then differed from the others'. In two runs of five the cluster later lacked confirmed changes.

**Cause.** `is_left_behind` compared ages, which rise once a second, while etcd stores changes at once.

**Fix.** [A restore is declared](../declared-restores.md). Copies never run in their old epoch, so nothing has to tell that the third is ahead.

**Test.** `test_one_that_is_only_a_moment_ahead_of_a_backup_joins_afresh`.
