# A driven scalar grew a hundredfold before it counted as blown up

**Found by.** The model that wrote the guard on scalars, in reading it again.

**How it showed.** With a fixed dt that is too long for its diffusion, a scalar that a flux drove reached 180 times its
true size, and those steps could be shown and saved.

**Cause.** The bound was what the flux could have added since the start, had all of it stayed in the wall's cell, or
been carried by conduction alone.

**Fix.** The bound goes from step to step. It rises by what the fluxes and the source can add to the variance in that
step, and falls back to the spread that the scalar really has. So it follows a sound scalar closely, and cannot follow a
growing wave. A scalar that nothing drives keeps its first bound, since it may fade into round-off. I thought of bounding
the fluctuations by the range of the mean profile instead, but a source in a small closed eddy would break that rightly.

**Test.** `ADrivenScalarThatBlowsUpEndsTheRunWithinAFewTimesItsSize` in `tests/unit/stepping/step_rule_test.cpp`.

**Cost.** None. As for any scalar, the few steps in which the wave grows to four times the rms are still shown.
