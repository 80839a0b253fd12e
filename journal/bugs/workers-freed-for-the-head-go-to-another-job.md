# Workers that were freed for the head went to another job

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A job stopped to make way for the head, and a later job of a lighter user took its workers.

**Cause.** A job counted as overtaken only while its overtaker ran.

**Fix.** That standing is stored with the job (`Progress::overtaken`) until it starts or is paused.

**Test.** `TheWorkersThatAreFreedForTheHeadGoToIt` in `tests/unit/leader/standing_test.cpp`.

**Cost.** One more write for each head that is overtaken.
