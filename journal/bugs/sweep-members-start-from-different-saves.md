# A sweep's members started from different saves

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** The parent saved between two members' submissions, so they differed by more than the swept key.

**Cause.** Each took the latest save by itself.

**Fix.** `submit` holds the parent's save and names its step. If an interrupted sweep's save has gone since, it warns.

**Test.** `test_the_members_of_a_sweep_start_from_one_save_of_a_running_job` in `tests/system/test_submissions.py`.

**Cost.** None.
