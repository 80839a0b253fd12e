# `extend` of a converged job was ignored during a replay

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** The order succeeded, and the job finished at its old step.

**Cause.** The rewrite made `met_error` that of the fallback during a replay, and `extend` removes `until_converged`
only from a job that has met it.

**Fix.** It asks the save that was shown.

**Test.** `WeakSaves.AJobThatHadConvergedCanBeExtendedWhileItIsComputedAgain`.

**Cost.** None.
