# The mean stress in z ignored the walls' oscillation

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** `walls/stress_z` was 48% of the streamwise stress, where the same samples gave 1%.

**Cause.** The mean of the wall's own w over the samples was left in the slip, times 2 nu / dy.

**Fix.** It is taken off, from the mean phase that each window now keeps.

**Test.** `TheStressInZIsThatOfTheSamples` in `tests/unit/analysis/oscillating_walls_test.cpp`.

**Cost.** For sums of 78634f5 the stress is that of the first face above the wall, which differs by about dy over the
Stokes layer's depth.
