# `plan` gives too short a time for solid ground on coarse, stretched cells

**Found by.** A model that tested the fixes to starts and verdicts.

**How it showed.** Over a sinusoid of height 0.2 on 32 x 32 x 16 cells with `stretch = 1.4`, `plan` gave a dt of 0.0076, and the run took 0.0018.
Over four such grounds, two of them riblets, a run took 6 to 9 times the steps of 0.4.0. Without stretching the sinusoid took 1.8 times. `plan` calls these grids too coarse.

**Cause.** By reading, the [limit on seepage](ground-leaks-over-one-per-cent-at-a-lone-wall.md), which follows the worst point. `plan` allows one fixed share for it,
which was fitted to two finer grids, and none over riblets.

**Fix.** The [dead ends](../dead-ends.md) that set the step are closed, and the estimate [is fitted](../steps-in-wakes.md#the-estimate) to the grid and the friction.

**Test.** `test_plan_foresees_the_step_over_a_hill_on_coarse_cells`.
