# A laminar wake was called converged just as its instability appeared

**Found by.** A model that tested the latest fixes to the verdict. The model that fixed it found the same without a pulsation.

**How it showed.** A pulsed wake at Re_b 300, started laminar, ended as "Converged." with Re_tau 35.5 ± 0.09. Run on, it has 44.8. An unforced
wake at Re_b 400, steady until its last few windows, was "Converged." for any end from the time 448 to 496.

**Cause.** Eddies were proved by what a fit left in the last windows. One to three of those supplied it, and so few do not show as a drift.
Without a forcing, any change of `vv` in the last turnover was taken for eddies.

**Fix.** The fits are also made to the span's first windows, never with its last three, and both ends must leave enough. Without a forcing,
the same rule fits only a slow trend, to each half. At the onsets of four wakes the fits left at most 0.3 of the limit.

**Tried and dropped.** Fitting every stretch of the span. The least of so many fits took turbulent flows down to 1.4 times the limit, from 1.9.

**Test.** `test_a_pulsed_wake_does_not_end_as_its_instability_appears` and
`test_a_steady_wake_whose_instability_has_just_appeared_has_not_converged`.

**Cost.** None seen: ten turbulent or chaotic jobs with `until_converged` ended at the same time as before. A flow that stays steady for
the whole span is still "Converged to a laminar flow", whatever it would do later.
