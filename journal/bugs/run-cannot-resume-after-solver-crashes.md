# A run that had failed for crashes could never go on

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** After eight solvers were killed, every later `run` printed the old failure.

**Cause.** `run` skipped the resume for any failed job, and the status did not say which failures are final.

**Fix.** The status has `blown_up`, and `run` resumes any other failure.

**Test.** `test_a_run_that_failed_for_its_crashes_can_be_run_again` in `tests/system/test_repeated_results.py`. It fails
on 78634f5.

**Cost.** A new member of the status.
