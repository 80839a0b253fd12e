# The error of w's mean did not cover the seeds

**Found by.** A model that compared seeds of local averages before their release.

**How it showed.** Over 34 turnovers, seeds differed in `w_mean` by up to 1.7 times its error. The planes' `moments/w_mean` is estimated in the same way.

**Cause.** Only friction holds the bulk along z, so it remembers for longer than the whole average, and its batches agree too well.

**Fix.** What pushes it is its angle to the wall's stress, which forgets quickly. That angle's error sets the least error of w's mean.
Local averages also get the rule for u under a fixed gradient, which they lacked.

I first took the stress to veer as far as the bulk does. The seeds' spread was then still 1.23 times the error with a turbine, and 1.93
without, since the flow at the wall veered by only 0.3 to 0.45 of that at the lid. With a half, twelve new seeds of each gave 0.81 and
1.05, and 99% and 92% of values lay within two errors. Those are open channels at Re_b 1800, on 40 x 24 x 32 cells. No larger box or
sliding wall was tried. In the second set `u_mean`'s spread was 0.85 and 1.38 times its error, where the first had 0.87 and 0.91.

**Test.** `LocalAverages.AllowForTheSlowWanderingOfTheFlowAlongZ`.
