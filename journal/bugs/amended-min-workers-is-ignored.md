# An amended `min_workers` was ignored

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** For a case with no `workers`, `amend --set resources.min_workers=3` was acknowledged, and the job
went on with one.

**Cause.** The wanted count was kept, and the minimum was cut down to it.

**Fix.** The wanted count rises to the minimum. One that the cluster cannot meet is then refused like any other.

**Test.** `AnAmendedMinimumHoldsForACaseThatNamesNoCount` in `tests/unit/leader/awkward_orders_test.cpp`.

**Cost.** None.
