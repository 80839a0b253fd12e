# A jump of the flow rate blows through the ground

**Found by.** A model that tested the fixes of the step.

**How it showed.** In a ramp of 1e-4, the flow in a wall reached 66% of the friction velocity. A ramp of 0.01 held. At a start it reached 5.5%, and was over 1% for 12 steps.

**Cause.** At a jump there were three. `kMostCautionAtJolt` capped how far the step shortens. The stress leaps with the acceleration,
and the second corner was judged by that friction. And between the corners nothing but a lagging, capped rule held the step.

At a start, the first steps were the longest of all. But I wrongly took that for the whole cause: with short first steps alone, the leak
at a lone wall rose from 14% to 26%. The 30 passes that stop a start in the ground leave a thin wall with some flow. The trials for the
first pressure turn that into a pressure which would stop it within one stage, and the next steps overshoot by five times as much.

**Fix.** The cap is 2^40, which costs little since steps close in geometrically. That alone left 5%. The friction at a flow rate's corner
now follows from its table, and a ramp has a limit of its own. After its passes, a start takes whole steps of vanishing length until the
ground is still, and drops their pressure. A lone wall needed 35 with `rk3` and about 95 with one solve. Its real steps then grow from a
fiftieth of a cell. At that wall the worst leak is now 0.3% after a ramp of 1e-4, and 0.7% after a start.

A model that tested flows then found that those vanishing steps followed a ramp of 1e-9 at time 0, which leaked five times the friction
velocity. They now end at the start.

**Test.** `NoMoreSeepsThroughAtAnImpulsiveStart`, `NoMoreSeepsThroughAtAJumpOfTheFlowRate`, with ramps of 1e-4 and 1e-9, and `NoMoreSeepsThroughInTheFirstSteps`.

**Cost.** Up to 200 steps' time before a start over ground, and about 50 more steps after it. A ramp of 1e-4 takes 600 steps in all, and
one of 1e-9 about 1,100. In mixed precision, rounding shows in the drag of single steps under 1e-7: 4% there, and more than the
drag itself at 1e-9. I first let that pass, since those steps carry no weight in a mean. A model that tested flows showed the wrong rows,
so a new job in mixed precision is now refused such a jump (`AJumpOfTheFlowRateIsRefusedOnlyInMixedPrecision`). The drag still rings for some tens of steps after each corner.
