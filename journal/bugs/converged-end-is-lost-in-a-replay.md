# A job ran past its converged end if that step was computed again

**Found by.** A model that tested the core on real clusters. 0.2.0 has no replays, and so does not have it.

**How it showed.** A job with `until_converged` and a weak save showed its last step, 4700. Before that was saved, its disk was lost.
It went back to its fallback, saved step 4700, and ran on to 4760, with no mark.

**Cause.** A replay is given the end of its leg as the job's end. So the leader ignores `finished` in its notice, and took
convergence only from a lost save that had it. The next attempt never judges that window again.

**Fix.** The notice also says whether the solver found the averages `converged`.

**Test.** `WeakSaves.AJobThatHadShownItsConvergedStepWithoutSavingItEndsThere`.

**Cost.** One member in a save's notice. Solvers of earlier builds leave it out, and a replay on those still runs on.
