# A dipole's gradients were over 2% out in mixed precision

**Found by.** The model that changed the step's rule, in measuring it.

**How it showed.** Just after a vortex dipole had hit a wall, its rms gradients in a twelfth of the height were 2.8% out,
and 4.3% by a measure that also took those along y.

**Cause.** A float's residual is noisy, so each step was excused 1e-6 of the energy. That is most of what this flow may
lose in error.

**Fix.** The error is [a sum of squares](mixed-layouts-part-in-a-rotating-channel.md), and is excused only 1e-8, as in
double. The worst of six instants is now 2.0%.

**Test.** `ADipoleKeepsItsGradientsAtEveryHeight` in `tests/unit/stepping/default_step_test.cpp`.

**Cost.** The dipole takes 1,250 steps to time 0.6, about three times what the other limits allow.
