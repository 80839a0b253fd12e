# A converged job ran on if it was changed during its last save

**Found by.** A model that tested the queue and stuck jobs from outside. It was a lead, which the leader's simulation
then showed.

**How it showed.** After an `amend` or `extend` during that save, the job started again.

**Cause.** The leader could not tell convergence from the old end once the settings had changed, and assumed the latter.

**Fix.** An attempt's record keeps the end that it was given, and the save is judged by that.

**Test.** `AJobThatIsExtendedDuringTheSaveAtWhichItConvergedEndsThere` in `tests/unit/leader/awkward_orders_test.cpp`.

**Cost.** None.
