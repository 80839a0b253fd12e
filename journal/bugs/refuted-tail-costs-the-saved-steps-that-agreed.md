# A trial that failed late cost the saved steps that agreed

**Found by.** A second model that read the rewritten fallback. The leader's simulation then showed it.

**How it showed.** A running job lost its weak save, and was tried with another build. Every row agreed up to that save,
and a later one did not. `resume --new-realisation` then gave up all the steps since the fallback.

**Cause.** The leader knew only whether a trial had passed, and not how far it had got.

**Fix.** It now records the last row that agreed. The rule, in `last_step_to_keep`, is that nothing of a trial is kept
unless all of it agrees, until a user gives steps up. The trial is then repeated as far as the last lost save, snapshot,
records or start of a branch that it had passed, and the break is made there. If records of later steps can still be read,
it is made at the fallback as before: they would not join on to the new ones, and would be deleted.

**Test.** `ATrialThatFailsAmongUnsavedStepsKeepsTheSavedOnesThatAgreed` and `ATrialThatFailsAmongSavedStepsKeepsAsMuchOutputAsItCan`
in `WeakSavesEitherWay`. `TrialSchedules` holds both halves of the rule through new leaders, restarts, upgrades, pauses and cancels.

**Cost.** The steps that agreed are computed twice more at most for each save that is made on the way, before the break.
