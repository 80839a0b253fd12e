# The error of an angle near 180 degrees was hundreds of degrees

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** In Couette flow the upper wall's veer had an error of 400 to 600 degrees.

**Cause.** The jackknife took the plain spread of estimates on both sides of the cut. Folding averaged `moments/veer` in
the same way.

**Fix.** A quantity knows that it is an angle. Its estimates are taken from its value, within half a turn, and so is its
mirror image.

**Test.** `HalfATurnHasTheErrorAndTheImageOfAnyOtherAngle` in `tests/unit/analysis/invariance_test.cpp`.

**Cost.** None.
