# A worker that never let go of an attempt barred the queue

**Found by.** A model that read the leader's code for a lead, and reproduced it in the leader's simulation.

**How it showed.** A worker that did not hear the leader kept a cancelled job's solver. The head counted on it, and no
later job was given the idle workers.

**Cause.** Such a worker counted as about to be free, for ever.

**Fix.** It counts so for 20 s.

**Test.** `AWorkerThatNeverLetsGoBarsNobody` in `tests/unit/leader/standing_test.cpp`.

**Cost.** None.
