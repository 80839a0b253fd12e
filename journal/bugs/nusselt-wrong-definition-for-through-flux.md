# Pure conduction had a Nusselt number of 2

**Found by.** A model that tested the statistics from outside, against exact solutions.

**How it showed.** With a flux on one wall and a value on the other, or a value given as a ramp that had long ended,
conduction gave 2 or more.

**Cause.** The test for folding also chose the formula, and that test looked at how the walls were written, over all
time.

**Fix.** The formula follows from the means of the walls' values and fluxes over the span. Folding, and with it
`from_wall` and the scalar's wall unit, had the same fault, and now looks only at the span too (`symmetry.cpp`).

**Test.** `WhenTheScalarsWallsAreWrittenAnotherWay` and `ARampThatEndedBeforeTheAverageDoesNotPreventFolding` in
`tests/unit/analysis/invariance_test.cpp`.

**Cost.** None. A new export mends old results.
