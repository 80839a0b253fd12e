# A restored backup showed old steps

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** The only worker to call had been off since the backup, so it knew no better, and the step went back.

**Cause.** Half of the workers, or any one and 10 s, ended the wait.

**Fix.** A folder holds an empty file whose time of change is recorded. No program can copy that time, so a restore by
`cp`, `tar` or `rsync` is known, [also in place](restore-in-place-is-not-known-for-a-copy.md), and waits for every worker that was up. Hiding each job until its own
workers have called was turned down: after a power cut that also takes one of them for good, the job must go on by
itself.

A snapshot of the whole volume keeps that time. Its disk and the callers' are bit for bit those of an ordinary start at
which the other workers are dead, so a rule can only choose which of those starts need an administrator. Now 10 s are
enough only if a caller has the process that the records name, since that one would have met any later leader. Otherwise
more than half of the workers must call. Two majorities share a worker, so that exposes a snapshot of a stopped cluster.
Records that have every worker as down wait in the same way for the last to go.

That rule at first stopped a cluster of two racks of which one did not return from a power cut, as the check for repairs
beside a rack that is off showed. A rack's loss must be survived, so if only one whole labelled rack is missing, 10 s are
enough again. `JobsGoOnByThemselvesThoughOneOfTwoRacksNeverReturns` holds that.

It still stopped four, five or six workers of which three did not return, though that loss and a coordinator's must be
survived too. Such a start is bit for bit a restore of snapshots beside workers that were off, so no rule is safe for both.
With three coordinators, an old disk is known to the others by its age, and the manual never has them restored. Old records
then take two disks that are both behind, and workers that all are. So where two or three have their own records, one worker
and 10 s are enough again, as in 0.2.0. A lone coordinator is restored from backups in ordinary use, and one disk is all it
takes. It and a sole survivor keep the strict rule, name the workers and say what to run. `tests/system/test_power_cuts.py`
holds both. `run` and `cluster up` always start every worker that the folder has had.

**What stays open.** Snapshots of two or three coordinators are shown if every worker that calls has been off since
(`test_three_snapshots_are_not_shown_to_a_worker_that_was_off` is expected to fail). For a
lone one: most of the workers, or all but one rack, fail as the snapshot is made, the cluster goes on with the rest, and after the
restore only the first come back. Or the one caller has been frozen or cut off ever since. Only waiting for every worker
closes that. It was turned down: every power cut that one machine does not survive would then stop all jobs until an
administrator came, against the promise that a run resumes after any failure.
[No rule can keep both](../leads/limits-coordinators.md#snapshots-of-volumes).

**Test.** `test_a_backup_is_not_shown_on_the_word_of_a_worker_that_was_off_since` in `tests/system/test_restores.py`,
and `ACopyIsNotShownUntilEveryWorkerThatWasUpHasCalled` in `tests/unit/leader/losses_test.cpp`.
For snapshots, `test_a_snapshot_is_not_shown_on_the_word_of_a_worker_that_was_off_since` and
`HalfTheWorkersDoNotVouchIfTheyHaveBeenOff`. `test_a_snapshot_is_not_shown_though_most_workers_were_off_since` is expected to fail.

**Cost.** After a restore, a move of the folder to another disk, or `chown -R`, one missing worker means an
`accept-loss`. With a lone coordinator, so does a power cut of everything from which half of the workers or more never return,
unless they are one rack.
