# A pulsation's profiles kept a part of a period

**Found by.** A model that tested the changing drives before their release.

**How it showed.** The verdict and Re_tau were free of the pulsation, but `u_mean`, `walls/` and the stress balance were not, and their errors were too wide.

**Cause.** The fit to the windows' phases was made only on the verdict's own totals.

**Fix.** The fit is linear, so `PulseFit` gives it as a gain for each window, with which every sum is averaged.

**Test.** `Pulsations.AreNeitherAnErrorNorADrift`.
