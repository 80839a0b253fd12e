# `submit` and `unpack` exited 0 without their id

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** With the output on a full disk, they printed nothing and succeeded.

**Cause.** They flush early and ignored the result, so the last flush had nothing left to fail on.

**Fix.** Every command fails if any write to its output has.

**Test.** `test_an_id_that_cannot_be_written_is_a_failure` in `tests/system/test_submissions.py`.

**Cost.** None.
