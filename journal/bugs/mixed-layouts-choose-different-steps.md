# Two layouts chose different steps in mixed precision

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** Over a dense canopy, one step in some thousands differed by 2% between layouts, and the flows then by
3e-3.

**Cause.** The limit on errors was rounded to six bits, and a float's round-off crossed those thresholds. The
relaxation's switch to whole lines was a second threshold.

**Fix.** In float the limit is continuous, and is averaged over about four steps. Lines come in by degrees. That alone
left gaps of 5e-4, and even equal steps left 1.5e-4, since the flow magnifies a float's rounding so fast. So the step is
also at most 0.18 of the eddies' time, and small grids, canopies and convection get the finest halos. Shown steps are
repeated at their shown sizes. That left [the round-off of the energy's error](mixed-layouts-part-in-a-rotating-channel.md).
[stable-step.md](../stable-step.md) has the scans, and what else I tried.

**Test.** `LayoutsAgreeOverADenseCanopy`, `TheStepHasNoJumpAsAnErrorGrows` and `TheFlowHasNoJumpAsItsNoiseGrows` in
`tests/unit/stepping/rounding_test.cpp`, and `Scan.LayoutsAgreeForAHundredSteps`.

**Cost.** A step 17% shorter in `canopy180`, and larger halos on those grids.
