# A trial was falsely refuted once its job had been given `until_converged`

**Found by.** A model that read the queue's changes, and tried to break them on real clusters. 78634f5 has it too.

**How it showed.** A job was given `until_converged` long after it would have met it. Its earlier steps were then repeated
by another build. It paused, saying that a step had come out differently, though none had. With the same build it took
an attempt for each check.

**Cause.** The solver ended by the present `until_converged`, among steps that had been shown without it.

**Fix.** A solver does not end by convergence before the last step that was shown. A verdict holds only for the step at
which it is made, so the job still ends at a check. A solver of 78634f5 still ends early.

**Test.** `test_a_trial_goes_past_the_step_where_a_later_until_converged_is_met` in `tests/system/test_trials.py`.

**Cost.** None.
