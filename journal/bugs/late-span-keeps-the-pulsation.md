# A late span kept its pulsation

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** With `--from-time`, 4.5 periods gave a bulk velocity 3% out.

**Cause.** The fit silently declined fewer than 16 windows.

**Fix.** The means are fitted in any number of windows. The limit guards against a drift that hides in the fit, so it is now
a condition of the verdict.

**Test.** `test_a_pulsation_is_taken_out_of_planes_and_averages_over_any_four_periods`.

**Cost.** None.
