# After a restore, the snapshots mixed two flows

**Found by.** A model that tested the fixes to result folders.

**How it showed.** A run that was put back and went another way had 20 snapshots where the job had 14.

**Cause.** Nothing looked at files that the job does not list, since those may be archived.

**Fix.** Unless a note shows that the job has only gone on, each snapshot's time is compared with the row of its step,
and one that differs moves into `earlier`. That missed a fixed `dt`, where the times agree: an export kept an archive's
snapshot of the lost flow, and `archive` replaced it with no copy. So a snapshot that the cluster has at the same step is
now compared too, by the checksum of the solver's state that each field file has. A second restore then replaced the first's copy in
`earlier`, as a testing model saw by reading, so each now gets a folder of its own.

**Test.** `test_snapshots_that_a_restored_job_has_given_up_are_set_aside` and
`test_an_archived_snapshot_of_a_lost_flow_with_a_fixed_step_is_set_aside` in `tests/system/test_repeated_results.py`.

**Cost.** The rows are read once more after a restore, and in a folder that an earlier build wrote.
