# The default step put a wall's gradients 7% out early in a synthetic start

**Found by.** The model that lengthened the step on [thin cells](../thin-cells.md), with a twin. 0.4.0 shipped it as an exception in the manual.

**How it showed.** At Re_tau 1000, rms dv/dx below y+ = 3 was 4 to 7% high in the first two time units, and 14% in one burst of a smaller
plane. rms v was up to 4% high. The narrow boxes of the manual do not show it. The start's large eddies need a box 0.6 wide, and it is
they that drive the bursts.

**Cause.** The error comes from the stages' guess of the pressure. The rule limited it by the *mean* wall shear, which hardly moves in
these bursts, and by the energy's error over the whole box, of which the wall's small scales are a small part.

**Fix.** The pressure's bend is also summed with each plane weighted by its squared mean shear. I printed several measures at 0.4.0's step,
and only that one told the flows with the error from those without.

| Measure | Violent starts at 1000 | `thin1000`, which is accurate | `small180`, likewise |
| --- | --- | --- | --- |
| dt times the rms divergence | 5e-4 to 2e-3 | 2e-4 | 4e-4 to 1e-3 |
| dt times the rms gradient at the wall | 0.59 to 0.68 | 0.60 to 0.63 | 0.76 to 0.88 |
| The pressure's bend, in % of the dissipation | 0.17 to 0.45 | 0.05 to 0.09 | 0.10 to 0.22 |
| **That, weighted by the squared shear over the wall's** | 0.02 to 0.09 | 0.005 to 0.02 | 0.004 to 0.009 |

These are twins of `start1000` from step 0, in the 12 viscous time units of its strongest burst.

| Rule | dt | rms dv/dx in the first cell | rms v |
| --- | --- | --- | --- |
| 0.4.0 | 0.0120 | +14.1% | +4.0% |
| That measure under 0.008% | 0.0058 | +4.6% | +1.7% |
| Under 0.0045% | 0.0047 | +3.0% | +1.1% |
| The same, but 1.35 times as long with the long weights | 0.0064 | +4.0% | +1.0% |
| **Under 0.012% times the step in viscous units** | 0.0038 | +2.4% | +0.8% |

I expected the error to go as the cube of the step. In the first cell it goes as the square or slower, so the last rule does too. I also expected
much from keeping the long weights at short steps. They gained little, and left -5.8% as the bursts of a wider box died away, where the last rule leaves -1.9%.
In a closed box of 192 x 512 x 180 cells, the worst window went from 5.5% to 1.7%, and rms v from 1.5% to 0.7%.

Two first versions failed existing tests. The shear across the wall's own face gave weights above 1 on a very coarse grid, where two mixed
layouts' steps then differed by 2.1e-6. And a flow without viscosity, which has no such layer, lost more of its step. So the shear is
taken between planes, and the limit fades once the first cell is over 5 wall units high.

That still left 2.4% in that burst, so the rule was tightened twice more. A burst that asks for under 0.27 viscous time units has its step
shortened as much again, by up to 1.5. That gave 1.9% there, but seed 2 then showed 2.25% in a milder burst, at a step of 0.41. So the walls' weight
rose from 150 to 180. Three seeds now have at worst 1.5, 1.6 and 1.1% in a gradient, and 0.5% in a velocity. Each change of the rule also makes
other bursts, so those are new samples, and not the same events made smaller.

**Test.** `AViolentBurstShortensItMore...`, which holds only the rule, and `KeepsTheWallsGradientsFromTheFirstStepOfASyntheticStart` in `tests/unit/stepping/long_step_test.cpp`.

**Cost.** Over its first two time units, that closed box takes 2.3 times as many steps: dt is 0.0052, for 0.0122. `demo.toml` takes 1% more to time 96.
The tighter rule takes `start1000` from 0.0057 to 0.0047.
The limit is not only a start's: in that box it still acts at time 16. In `edge550` the mean step is 0.021, as `plan` expects. A step sends one more number.
