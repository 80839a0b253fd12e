# A forgotten job's id was given to another

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** After `accept-loss` one user's id named another's job.

**Cause.** Ids were learnt from the workers' saves and solvers, and a queued job has neither.

**Fix.** New ids leap to a block of 100,000 of their own, at least 50,000 beyond any that is known. Telling the workers
the next id would not do by itself, as a job is acknowledged before they hear of it. The leap also keeps a new job off
the workers' lists of deleted datasets.

**Test.** `TheIdOfAJobThatWasOnlyQueuedIsNeverUsedAgain` in `tests/unit/leader/losses_test.cpp`. `test_operating.py` had
asked for the very next id, and now asks for one beyond 100000.

**Cost.** Ids have six digits after a loss.
