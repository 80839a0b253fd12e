# A laminar wake under two periods was called converged

**Found by.** The model that fixed the verdict on dead turbulence.

**How it showed.** With oscillating walls and a pulsation of 200%, a laminar wake got the verdict of a turbulent flow.

**Cause.** Only four harmonics of the pulsation were fitted, as if the samples were even in time. Those leave 1.5e-3 of the energy
unexplained, which is above the limit. Eight leave 1.8e-4, and two turbulent flows left over 2e-2. With few windows, no fit was tried.

**Fix.** Each window sums eight harmonics of both periods, and fits with few or many of each are tried. Under 28 windows, which such a
fit needs, a flow that is not shown to be laminar has not converged. One period needs 24. A strong travelling wave under a strong
pulsation still escapes every fit. Such a flow is called laminar if its Reynolds number stays under 300 even at the forcing's peak.
Above that the bug is open.

**Tried and dropped.** Choosing the best beats one at a time, among 110, in up to 63 windows. With 12 of them, the wake at Re_b 50 left 5e-3
of its `vv`, five times the limit. With 27, a flow at Re_b 2400 left only 2e-3, so a fit that is free enough explains nearly anything.

**Test.** `test_a_wake_that_only_follows_its_forcing_is_laminar` and `test_a_wake_that_the_windows_cannot_fit_is_not_called_turbulent`.

**Cost.** Sixteen more doubles in each window.
