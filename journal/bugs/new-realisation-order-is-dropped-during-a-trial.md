# `resume --new-realisation` did nothing during a trial

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** It exited with 0, the trial failed, and the job paused to ask for the order that it had been given.

**Cause.** The option was ignored whenever the job had an attempt.

**Fix.** It is ignored only once the attempt has gone beyond the steps that it had to repeat.

**Test.** `ANewRealisationThatIsAllowedDuringATrialFollowsIt` in `tests/unit/leader/awkward_orders_test.cpp`.

**Cost.** None.
