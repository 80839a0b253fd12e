# One restarting worker held up queued jobs

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** While one worker crashed and returned every two seconds, a job that had to start with fewer than it
asked for never started.

**Cause.** Such a job waits until no worker has arrived for 2.5 s, and every return counted as an arrival.

**Fix.** The return of a worker that has failed three times lately no longer counts.

**Test.** `AWorkerThatKeepsRestartingHoldsUpNoJob` in `tests/unit/leader/standing_test.cpp`.

**Cost.** None.
