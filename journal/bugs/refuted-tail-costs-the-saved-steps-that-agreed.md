# A trial that fails among unsaved steps costs the saved ones that agreed (open)

**Found by.** A second model that read the rewritten fallback. The leader's simulation then showed it.

**How it showed.** A running job lost its weak save, and was tried with another build. Every row agreed up to that save,
and a later one did not. `resume --new-realisation` then gave up all the steps since the fallback.

**Cause.** A trial keeps nothing unless all its rows agree.

**Fix.** None was tried, for lack of time. After the user's order, the job could repeat the trial only as far as the lost
save, and break there. To commit that save sooner would end the chance that the old build repeats all the steps exactly.

**Test.** `WeakSaves.KnownIssueATrialThatFailsAmongUnsavedStepsCostsTheSavedOnesThatAgreed`, which is expected to fail.

**Cost.** None.
