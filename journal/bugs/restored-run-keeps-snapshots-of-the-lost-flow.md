# After a restore, the snapshots mixed two flows

**Found by.** A model that tested the fixes to result folders.

**How it showed.** A run that was put back and went another way had 20 snapshots where the job had 14.

**Cause.** Nothing looked at files that the job does not list, since those may be archived.

**Fix.** Unless a note shows that the job has only gone on, each snapshot's time is compared with the row of its step,
and one that differs moves into `earlier`. One case is left. With a fixed `dt` the times agree, and an export then keeps
an archive's snapshot of the lost flow until `archive` is run again.

**Test.** `test_snapshots_that_a_restored_job_has_given_up_are_set_aside` in `tests/system/test_repeated_results.py`.

**Cost.** The rows are read once more after a restore, and in a folder that an earlier build wrote.
