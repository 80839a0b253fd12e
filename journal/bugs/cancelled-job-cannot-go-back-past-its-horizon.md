# A cancelled job could not be told to go back past its horizon

**Found by.** A third model that tried to break the rewritten fallback on real clusters.

**How it showed.** Its weak save was lost, and its safe one was too far back to repeat. `resume --new-realisation` exited 2.

**Cause.** `resume` took a cancelled job only once it had gone back, and it goes back that far only on that order.

**Fix.** The order is also taken while such a job lacks its save, and `status` names it. It lapses once the job has a save
again. Before, a cancelled job with unsaved steps kept it for good, and would have given up steps unasked at a later loss.

**Test.** `WeakSaves.ACancelledJobCanBeToldToGoBackAMillionSteps`.

**Cost.** None.
