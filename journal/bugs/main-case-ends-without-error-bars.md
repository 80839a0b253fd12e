# The full-size case would have ended without error bars

**Found by.** A model that read the shipped cases as a researcher.

**Cause.** `cases/retau5200.toml` averaged from time 200 to 400, as the case at Re_tau 1000 nearly does. A turnover is longer at a higher Reynolds number, so that was 8.3 of the 15 that errors need.

**Fix.** `plan` gives the span in turnovers. Under 15, it and `submit` warn, and name the end that would do. The two largest cases and the demo end later.
So does `ekman500`. The cooled Ekman layer averages one period of a flow that never settles, so a case whose timetables change within the span gets no warning.

**Test.** `test_plan_says_whether_an_average_will_have_error_bars`.

**Cost.** The full-size case takes half as long again.
