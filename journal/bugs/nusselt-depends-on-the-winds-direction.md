# The Nusselt number depended on the wind's direction

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** One laminar Ekman layer, turned about the vertical, gave 4.2 to 6.5.

**Cause.** The bulk value was weighted by u alone, and not at all if the wind had no u.

**Fix.** It is weighted by the flow past the walls along that flow's own mean direction. Walls that move under a
rotating fluid at rest count as a wind.

**Test.** `UnderATurn`, `InAnotherFrame`, `InAMirror` and `WallsThatMoveUnderAFluidAtRestAreAWindInTheirFrame` in
`tests/unit/analysis/invariance_test.cpp`.

**Cost.** None. A new export mends old results.
