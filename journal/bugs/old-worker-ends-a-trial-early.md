# A worker of 0.2.0 ended a trial early

**Found by.** A model that read the fix for trials of jobs that have since been given `until_converged`. The leader's
simulation then showed it.

**How it showed.** During an upgrade, such a job was tried on workers of 0.2.0. Their solvers stopped where the statistics
converged, before the last row shown. The job paused as if that step had differed.

**Cause.** Only newer solvers go past that point while they repeat shown steps.

**Fix.** A trial on such workers is given no `until_converged`, and stops at the last row shown. The next attempt has it again.

**Test.** `WeakSaves.SolversOfAnEarlierReleaseEndNoTrialWhereTheJobWouldHaveConverged`.

**Cost.** One more restart. If the job would have converged at that very row, it ends at a later window.
