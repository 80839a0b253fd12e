# An end just ahead of a running job was overshot

**Found by.** A model that tested the queue and stuck jobs from outside. It was a lead, which the leader's simulation
then showed.

**How it showed.** A job whose end was moved to step 3,436 finished at 3,451.

**Cause.** The solver is ahead of the log, and hears of a new end only as an order to save and stop.

**Fix.** The leader logs no row beyond the new end. It ends that attempt, and the next stops at the right step.

**Test.** `AnEndThatTheSolverHasJustPassedIsKept` in `tests/unit/leader/awkward_orders_test.cpp`.

**Cost.** The steps since the last save are computed again in that case.
