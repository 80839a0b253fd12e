# Planes inside the ground had turbulence

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** They had an intensity of up to 1e16, a veer, a skewness and a flatness.

**Cause.** Those divide seepage by seepage.

**Fix.** Every quantity without a unit of velocity is NaN in a plane without fluid, correlations and densities too.

**Test.** `test_planes_inside_the_ground_have_no_ratios`.

**Cost.** None.
