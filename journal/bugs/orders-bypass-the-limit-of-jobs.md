# `resume`, `extend` and `unpack` bypassed the limit of 1,000 jobs

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** Each made a 1,001st job wait.

**Cause.** Only `submit` counted.

**Fix.** All four ask `require_place_in_queue`.

**Test.** `HoldsForResumeExtendAndUnpack` in `tests/unit/leader/queue_limit_test.cpp`.

**Cost.** None.
