# A converged job ran on after its worker had been off

**Found by.** A model that tested the core from outside, on real clusters.

**How it showed.** A job that `until_converged` had ended went back, saved once, and went forward when its worker
returned. It then ran to a later step, with other results.

**Cause.** Each save overwrote `met_error`, and the save that the job had left did not carry it.

**Fix.** It is a part of each save point, and a replay that reaches the lost step takes it over.

**Test.** `AJobThatHadConvergedEndsWhereItDid`.

**Cost.** None.
