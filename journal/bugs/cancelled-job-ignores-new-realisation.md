# `resume --new-realisation` did nothing for a cancelled job

**Found by.** A model that read the rewritten fallback. It was a lead, which the leader's simulation then showed.

**How it showed.** A cancelled job lost its weak save, and the trial that was to make it again was refuted. `export` was
refused for ever, and `status` said that the save was being computed again.

**Cause.** `resume` returned before it read the option.

**Fix.** The option is obeyed, and `status` names it. A break ends the work of a job that has ended for good, so it goes no
further and its fallback can be exported.

**Test.** `ACancelledJobWhoseTrialIsRefutedCanGiveItsLostStepsUp` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** None.
