# Python's `delete` did not say that the kept copy was behind

**Found by.** A model that tested the fixes of kept copies and packs.

**How it showed.** With expired keys, the copy ended at step 20 of 40, and `delete` returned in silence.

**Cause.** The command put the warning on standard output, which the package drops.

**Fix.** It goes to standard error as other warnings do, which the package turns into Python's.

**Test.** `test_python_warns_of_a_deleted_job_that_has_no_copy` in `tests/system/test_kept_doubts.py`.

**Cost.** None.
