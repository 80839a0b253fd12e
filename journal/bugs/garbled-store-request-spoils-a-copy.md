# A garbled request spoilt a copy

**Found by.** A model that tested the running cluster from outside, with packets changed on their way.

**How it showed.** Two bytes of the shard's checksum were changed in an owner's requests. Every holder answered `done`,
and the loss of that one worker lost the job.

**Cause.** Chunks had checksums, but requests and replies had none. The wrong number went into each file's header.

**Fix.** Every request and reply carries a checksum of itself, and one that fails it is refused and logged.

**Test.** `ARequestThatWasDamagedOnItsWayIsRefused` in `tests/unit/saving/verdicts_test.cpp`.

**Cost.** Each small message is encoded twice. Messages to and from earlier releases are not checked.
