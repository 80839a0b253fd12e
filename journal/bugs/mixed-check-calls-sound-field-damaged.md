# `check` failed a field that the solver had just written

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** With cells 1,100 times as long as wide, on two pencils, dt times the divergence was 0.2.

**Cause.** `check` was right: w was 1e-3 out at the cut. The joins of the pressure solve were suspected, but twelve more
bits changed nothing. It is the halo's rounding of p, from which a block finds the velocity on its far face. That leaves
a divergence as the square of dt over the cell's shortest side.

**Fix.** Cells of extreme shapes get more bits, first beside the cut and then in the outer layers. That gave 15 times
less, which is all that a float holds. So in mixed precision the flow also covers at most 16 shortest sides in a step.
The figure is now 6e-6, and `check` is unchanged.

**Test.** `CellsOfExtremeShapesLeaveNoDivergenceAtACut` in `tests/unit/stepping/rounding_test.cpp`.

**Cost.** Shorter steps if cells are over about 20 times as long as wide: ten times on that grid.
