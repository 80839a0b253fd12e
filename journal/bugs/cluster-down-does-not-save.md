# `cluster down` did not save shown steps

**Found by.** It was a stated limit of 0.4.0.

**How it showed.** The steps since the last save had to be computed again, which a new build may not be able to do.

**Cause.** It killed the workers at once.

**Fix.** It first has the leader stop each running job at a save, and start none. The jobs keep their workers and their states, so no hook is called,
and they go on after `cluster up`. If the command is interrupted they go on in 15 s. Two other ways lost on paper. `pause` would need a `resume`
later, and would lose each place in the queue. With SIGTERM to the workers, the leader would see them go and record them as down, and its successor
would not wait for them as witnesses.

**Test.** `test_cluster_down_saves_the_shown_steps`, and `OrderlyStop.AClusterThatWindsDownSavesEveryShownStepAndStartsNothing`.

**Cost.** It takes as long as a save, up to 80 s, and up to 5 s more if no leader answers.
