# Planes held other steps' values after a restore

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** A run was put back from step 50 to its save of step 20, and went on to 100. The planes and probes
labelled 51 to 100 held steps 21 to 70.

**Cause.** The export dropped the instants that the file had already, but still read the dataset from its first record.
That was hidden as long as a file always ended where a dataset did.

**Fix.** A stretch of records now knows its place in its dataset. The same mistake had a twin: if the restored job went
another way, the file kept the abandoned flow, and `archive` then freed the true records. So the latest record that both
sides should have is compared, and on a difference the file is copied into `earlier` and takes the cluster's records. My
first version compared at every export, which broke the test that a repeat fetches nothing new. A hidden note of the
job's history now spares the comparison when the job has only gone on. Cutting the file back to the job's save was
rejected: an export with an older hold would then drop what an archive had just moved.

**Test.** `test_records_go_on_from_within_a_dataset_after_a_restore` and
`test_records_that_a_restored_job_has_given_up_are_set_aside` in `tests/system/test_repeated_results.py`. The system
tests fail on 78634f5.

**Cost.** One record of each series is fetched again after a restore. The hidden file `.millrace-history`, which has a
date, joins the files that the fault campaign does not compare between jobs.
