# Re_tau was wrong over walls that slide and oscillate

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** Laminar Couette flow under a Stokes layer gave 436 for an exact 38.7.

**Cause.** The stress was taken against the wall's steady velocity only, and each window's magnitude was averaged, so
the error never cancelled.

**Fix.** Each window keeps the mean phase of its samples, and `Swing` gives the wall's w and the laminar Stokes layer
for it. That layer is taken off before any size or angle: its stress is 24 times the steady one here, so even the true
mean of 50 samples would be some per cent out. The judged series is the stress along the span's mean direction, whose
mean is the magnitude of the mean.

**Test.** `WallUnitsAreThoseOfTheSteadyFlowWhereverTheSpanEnds` and `SumsWithoutTheirPhasesStillGiveWallUnits` in
`tests/unit/analysis/oscillating_walls_test.cpp`.

**Cost.** Windows gain optional members. For sums of 78634f5 the wall's mean w is continued from the two lowest cells.
