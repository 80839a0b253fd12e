# A scalar that had blown up was saved

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** With a fixed dt and a Prandtl number of 0.01, heat of 3e244 was saved, and the job was `finished`.

**Cause.** Only the velocity was tested for a runaway. A scalar counted only once its sum was not finite.

**Fix.** Advection conserves a scalar's variance and diffusion lowers it, so its start, its walls and its source bound
its rms. Four times that bound fails the job. A bound from the present mean would not do, as the blow-up spoils the mean
too. Such a dt is not refused beforehand: a scalar that is uniform in each plane is right with it. The bound for a flux
was at first [far too generous](driven-scalar-blows-up-unseen.md).

**Test.** `AScalarThatBlowsUpEndsTheRunBeforeItIsHuge` in `tests/unit/stepping/step_rule_test.cpp`.

**Cost.** The stepping state has format 5, which keeps each scalar's bound.
