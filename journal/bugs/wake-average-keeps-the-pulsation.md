# A local average kept a pulsation

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** Over 4.5 periods its `u_mean` differed from the planes', in a flow that is uniform along x.

**Cause.** It added its slots with equal gains.

**Fix.** Its slots are pieces for [the one estimator](../slow-means.md). They are few, so the fit is exact unless that would
double the noise's variance, and the errors allow for the two degrees of freedom that it takes.

**Test.** `test_a_pulsation_is_taken_out_of_planes_and_averages_over_any_four_periods`.

**Cost.** Under a pulsation, errors need six slots in place of four.
