# A slow pulsation converged on its first crest

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** `until_converged` ended a job at a bulk velocity of 1.096 ± 0.001, where the mean is 1.

**Cause.** Around a crest nothing drifts. The fit of the pulsation declined a span of under four periods, and did not tell
the verdict.

**Fix.** The fit has a fault, which is the verdict's too. It also has one if the samples' mean phase stays above 0.005. Walls
that oscillate had the same bug, and now need one whole period.

**Test.** `test_a_part_of_a_period_has_not_converged`.

**Cost.** Such jobs run for at least four periods.

**Tried and dropped.** Withholding the errors of such a span. Every other span that has not converged keeps its errors.
