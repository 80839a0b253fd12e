# The turbines' means kept a pulsation

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** Over 4.5 periods the mean velocity was 2% out, and its error measured the pulsation.

**Cause.** The turbines had a jackknife of their own.

**Fix.** Their rows are pieces for [the one estimator](../slow-means.md), and have its floor too.

**Test.** `test_a_pulsation_is_taken_out_of_the_turbines_means`.

**Cost.** None.
