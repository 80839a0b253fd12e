# Faint heat withheld a forest's errors

**Found by.** A model that tested starts and statistics.

**How it showed.** A mapped forest with a buoyancy of 1e-6 had no errors, and its verdict blamed convection's rolls.

**Cause.** The rule for free rolls compared `vv` with the wall's stress, which trees make small, and took any buoyancy for
the cause.

**Fix.** The rms of v must also be under 0.9 of the free-fall speed. Counting the maps' drag as shear was considered and
left: a uniform drag or force makes no shear, and no survey of seeds covers it. So a well heated forest's errors may still be
withheld.

**Test.** `Convergence.ErrorsAreWithheldUnlessAShearCanLineUpTheRollsOfConvection`.

**Cost.** None.
