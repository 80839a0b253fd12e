# A job was passed unnoticed just as its attempt ended

**Found by.** The queue's seeded schedules, in one of 500.

**How it showed.** On a shared host, a job lost its attempt to a broken link. A queued job started in that very moment, on
the memory that it had left. The first job then waited for as long as the second ran.

**Cause.** Until the end of its attempt was stored, a job was neither running nor in the queue, so nothing recorded that the
other had gone past it.

**Fix.** It keeps its place meanwhile, as one that catches up does.

**Test.** `AJobKeepsItsPlaceWhileTheEndOfItsAttemptIsStored` in `tests/unit/leader/queue_schedules_test.cpp`.

**Cost.** None.
