# An upload was ignored if the case had no start file

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** The job began from the case's own start, with no word.

**Cause.** `upload` was read only for `kind = "file"`.

**Fix.** Such a submission gets 400.

**Test.** `test_an_upload_that_the_case_would_ignore_is_refused` in `tests/system/test_submissions.py`.

**Cost.** None.
