# Leave for a new realisation outlived its steps

**Found by.** A model that tested the solver's jobs under faults from outside.

**How it showed.** The order was given at step 132, and those steps were all recovered. At a second loss the job gave up
3,151 steps unasked.

**Cause.** Only a save or a break withdrew the leave.

**Fix.** The first new row withdraws it too.

**Test.** `ANewRealisationIsAllowedOnlyForTheStepsThatWereInDoubt` in `tests/unit/leader/awkward_orders_test.cpp`.

**Cost.** None.
