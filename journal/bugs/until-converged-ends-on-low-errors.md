# `until_converged` ended jobs on errors that were low by luck

**Found by.** A model that read the manual's limits. The model that fixed it measured it on made-up histories.

**How it showed.** With noise of 4% that is remembered for half a turnover, 600 seeds and targets of 0.5, 0.3, 0.2 and
0.1%, two errors covered the truth in 93, 88, 84 and 87% of the jobs. They ended after 19, 34, 77 and 352 turnovers on
average.

**Cause.** An error from 5 to 16 batches is itself uncertain by 18 to 35%, and the job is judged 32 times for each
doubling of its length. It ends at the first low estimate.

**Fix.** In such a job the friction's error has a floor: the estimate from three times as many batches, times 1.1 + 0.2
over a short batch's turnovers. Other errors grow in proportion. The cover is then 97, 95, 94 and 96%, after 20, 44, 114
and 504 turnovers. A job that an earlier release began keeps its rule, so that a finished job's verdict stays as it was.

**Test.** `Convergence.TwoErrorsCoverTheTruthAsOftenInAJobThatEndsOnceConverged`.

**Cost.** Jobs that the error ends run 4 to 50% longer.

**Tried and dropped.** Widening every error by up to 35% reached only 91% at a target of 0.3%, since the worst stops are
early ones with few batches.
