# Errors in wall units left out the error of the unit

**Found by.** A model that listed the manual's limits.

**How it showed.** At an imposed flow rate, the centre's mean velocity is known far better than u_tau, so the error of U+
there was too small: 0.23% for 0.50% in the tutorial's run. Beside the wall it was twice too large.

**Cause.** The error in outer units was divided by the wall unit, as if that were exact.

**Fix.** Each jackknife estimate is divided by its own wall unit, from the same batches.

**Test.** `Errors.InWallUnitsTakeInThoseOfTheUnits`.

**Cost.** None. A new export mends old results.
