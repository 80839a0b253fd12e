# A travelling wave was counted as turbulence

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** Peak ww+ was 139 where 1 is right, and the budget of k was spoilt.

**Cause.** The wave's Stokes layer has no mean over a plane.

**Fix.** What it spoils is [withheld](../withheld-statistics.md#a-travelling-wave-counted-as-turbulence).

**Test.** `test_a_travelling_wave_is_not_given_as_turbulence`.
