# The density of the wall shear ignored the walls' oscillation

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** With a shipped case's walls, `pdfs/wall_shear/z` integrated to 0.1.

**Cause.** The histogram's origin was the wall's steady w.

**Fix.** The solver's own `WallWave` is taken off each cell. The counts go to a new statistic, so that they never mix
with the wrong ones that 78634f5 stored. With only those, the density is NaN.

**Test.** `TheDensityOfTheStressInZIsAboutTheMovingWall` and `SumsWithoutTheirPhasesStillGiveWallUnits` in
`tests/unit/analysis/oscillating_walls_test.cpp`.

**Cost.** 240 more numbers for each wall and group of windows. Old runs need new samples.
