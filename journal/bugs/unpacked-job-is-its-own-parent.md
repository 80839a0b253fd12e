# A job unpacked at step 0 was its own parent

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** Its status and summary named the job itself as `parent`.

**Cause.** Its start field is stored as a save of its own.

**Fix.** Such a start is not shown as a parent.

**Test.** `test_a_job_that_is_unpacked_at_its_start_is_not_its_own_parent` in `tests/system/test_submissions.py`.

**Cost.** None.
