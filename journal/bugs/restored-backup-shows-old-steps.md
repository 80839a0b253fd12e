# A restored backup showed old steps

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** The only worker to call had been off since the backup, so it knew no better, and the step went back.

**Cause.** Half of the workers, or any one and 10 s, ended the wait.

**Fix.** A folder holds an empty file whose time of change is recorded. No program can copy that time, so a restore by
`cp`, `tar` or `rsync` into a new folder is known, and waits for every worker that was up. Hiding each job until its own
workers have called was turned down: after a power cut that also takes one of them for good, the job must go on by
itself. For a snapshot of the whole volume no rule can do both. Its disk and the callers' are bit for bit those of an
ordinary start at which the other workers are dead.

**Test.** `test_a_backup_is_not_shown_on_the_word_of_a_worker_that_was_off_since` in `tests/system/test_restores.py`,
and `ACopyIsNotShownUntilEveryWorkerThatWasUpHasCalled` in `tests/unit/leader/losses_test.cpp`.
`test_a_snapshot_is_not_shown_on_the_word_of_a_worker_that_was_off_since` is expected to fail.

**Cost.** After a restore, a move of the folder to another disk, or `chown -R`, one missing worker means an
`accept-loss`.
