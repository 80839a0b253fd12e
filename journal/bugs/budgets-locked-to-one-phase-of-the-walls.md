# Budgets were locked to one phase of the walls

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** With a period of 160 steps, one flow's production of ww differed by 37 standard errors between two
start times.

**Cause.** Costly samples came every 80 steps exactly. The plain samples could lock in the same way.

**Fix.** Over walls that oscillate as a whole, each run of eight samples gives the one that best cancels the first eight
harmonics of the phases taken so far. Plain samples stay evenly spaced until they lean by a dozen samples, and are then
steered in the same way. This works from the phases themselves, so it also holds when an adaptive step locks to the
walls. In flows with buoyancy, rotation or a scalar's changing walls, whose periods are unknown, the costly sample's
place is a hash of its run's number. Stored sums whose evenly spaced times were locked are left out if costly, and named
in the verdict if plain.

**Test.** `CostlySamplesLockToNoPeriod`, `SamplesThatWouldAllFallAtOnePhaseStillGiveTheMean` and
`WhatAnEarlierReleaseSampledAtOnePhaseIsNotShownAsRight` in `tests/unit/analysis/oscillating_walls_test.cpp`.

**Cost.** The costly statistics of those flows come from other steps than in 78634f5, and differ within their errors.

**Tried and dropped.** Taking the first place that did not add to the lean, with no look ahead, left the power 14% out
after 100 samples. Four harmonics left the production 2 standard errors out.
