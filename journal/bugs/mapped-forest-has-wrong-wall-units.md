# A forest had other wall units as a map than as a canopy

**Found by.** A model that used the program as a wind researcher would.

**How it showed.** Re_tau was 61 for 276, and the Obukhov length 1.3 for 108.

**Cause.** Only the types of the canopy and the ground counted in a wall's stress.

**Fix.** A map's drag counts for [the wall that it stands on](../wall-drags.md).

**Test.** `test_a_mapped_forest_has_the_figures_of_that_canopy` and its neighbours in `tests/system/test_wall_drags.py`.

**Cost.** A step with such a map evaluates its drag on u and w once more.
