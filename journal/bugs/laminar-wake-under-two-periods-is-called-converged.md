# A laminar wake under two periods was called converged

**Found by.** The model that fixed the verdict on dead turbulence. A model that tested the researcher's clients found it again above a peak Reynolds
number of 300, with walls that oscillate as a whole.

**How it showed.** With oscillating walls and a pulsation of 200%, a laminar wake got the verdict of a turbulent flow.

**Cause.** Only four harmonics of the pulsation were fitted, as if the samples were even in time. Those leave 1.5e-3 of the energy
unexplained, which is above the limit. Eight leave 1.8e-4, and two turbulent flows left over 2e-2. With few windows, no fit was tried.

**Fix.** Each window sums eight harmonics of both periods, and fits with few or many of each are tried. Under 28 windows, which such a
fit needs, a flow that is not shown to be laminar has not converged. One period needs 24. A strong travelling wave under a strong
pulsation still escapes every fit. Such a flow is called laminar if its Reynolds number stays under 300 even at the forcing's peak.

Above that, a flow that no fit explains was still taken to be turbulent. It now has to prove so. It has not converged while the best fit leaves
both under a tenth of the swing of `vv` and under a tenth of what eddies should leave. The second limit grows as 3,000 over the peak Reynolds
number, below that. These shares of `vv` were left behind one turbine, in 31 to 61 windows, and the limits were chosen on most of these runs:

| Flow | Peak Re | Left | Limit |
| --- | --- | --- | --- |
| Laminar, a pulsation with or without uniform oscillation | 303 to 330 | up to 3e-3 | 6e-2 to 8e-2 |
| Laminar, a pulsation and a strong wave | 303 to 560 | up to 4e-2 | 1.5e-2 to 6e-2 |
| Chaotic: two starts end far apart | 600 to 750 | 9e-2 to 0.4 | about 3e-2 |
| Turbulent | 2,000 to 7,200 | 2.6e-2 to 7e-2 | about 1e-2 |

Each run lay on the right side of its own limit. Four turbulent cases with `until_converged` ended at the same step as before.
The rule is no proof: a laminar flow that leaves more, such as one with twice its forcing's period, would still pass for turbulent.
It was later mended for [an instability's onset](onset-of-an-instability-is-called-converged.md) and for
[many harmonics](dead-turbulence-with-many-harmonics-is-called-converged.md), which changed both limits.

**Tried and dropped.** Choosing the best beats one at a time, among 110, in up to 63 windows. With 12 of them, the wake at Re_b 50 left 5e-3
of its `vv`, five times the limit. With 27, a flow at Re_b 2400 left only 2e-3, so a fit that is free enough explains nearly anything.

**Test.** `test_a_wake_that_only_follows_its_forcing_is_laminar`, its twin `..._above_re_300`,
`test_a_wake_that_the_windows_cannot_fit_is_not_called_turbulent` and `test_a_turbulent_wake_under_two_strong_forcings_converges`.

**Cost.** Sixteen more doubles in each window. A strongly forced wake that is laminar, or only faintly chaotic, can take far longer to converge.
