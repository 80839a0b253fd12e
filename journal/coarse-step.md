# A longer step on coarse grids

## The problem

0.45 viscous units was set by the box with the shortest cells at Re_tau 550. At Re_tau 180, with cells of 11 to 12 wall units, it left gradients
only 0.4% off, a fifth of what is allowed ([long-step](long-step.md)). Both errors follow the rate at which the mean flow crosses cells.

## The rule

The step may pass 0.45 viscous units while no plane's mean flow crosses more than 0.7 of a cell. At Re_tau 1000 with cells of 8.2 wall units it already crosses 0.8, so
nothing changes there. The rate is measured and not taken from the case, so any frame and any stored flow get their own. A scalar above Pr 1 keeps the short step.

## How far

I first let it reach 0.9. Errors in per cent:

| Most viscous units | Re_tau 180, dx 16, ensemble of 21,600 time units: dv/dx at the wall, worst in the core | Re_tau 550, dx 17.5, 20 paired runs of 6 time units: the same |
| --- | --- | --- |
| 0.9 | +2.7 ± 1.7, -1.8 ± 0.6 | +1.4 ± 0.3, -1.7 |
| **0.7** | **+1.3 ± 0.8, -0.9 ± 0.3** | **+0.5 ± 0.2, -0.8** |

The paired runs took steps of 0.85 and 0.66, and the wall's error goes on building for far longer than they last. One pair was 8% apart at the wall. So 0.9 is at the
bound of 2% or past it, and the limit is 0.7. That is 1.4 to 1.5 times the step at dx 11 to 12, and 1.55 times beyond. The scan was sound at 0.9 too, in 71 plain cases and 92 of other flows.

## The ensembles again, with the final constants

[step-error.md](../docs/accuracy/step-error.md) now has shorter ensembles in mixed precision, with the frame at 0.77. These were the earlier, longer ones, in double with the frame at 0.72, in the same columns.
The two sets agree within about two standard errors. The wall's error in the large box at Re_tau 180 and in the boxes at 550 is now at the aim of 2%, so the step has no room left to grow.

| Box | dx | Step | Time units | Friction velocity | Worst velocity | dv/dx at the wall | Worst gradient in the core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Re_tau 180, small | 11.1 | 0.64 | 45,500 | +0.02 ± 0.02 | +0.30 ± 0.11 | +0.96 ± 0.19 | -1.22 ± 0.06 |
| Re_tau 180, large | 11.8 | 0.68 | 21,200 | +0.06 ± 0.02 | +0.46 ± 0.11 | +1.11 ± 0.19 | -1.23 ± 0.08 |
| Re_tau 550, small | 7.4 | 0.45 | 77,500 | +0.04 ± 0.02 | +0.40 ± 0.11 | +1.62 ± 0.20 | -2.14 ± 0.17 |

Two results left the manual because they predate the final constants. The large box at Re_tau 550 (dx 9.0, step 0.45, 8,400 time units, in double at 074b097 with the
frame at 0.72) gave 0.00 ± 0.04, +0.39 ± 0.13, +1.07 ± 0.20 and -0.82 ± 0.23 in the same columns. And 600 cases of `step_scan`, with cells up to 1.5 long, were all sound at a32f8b6,
whose step was 0.55 viscous units on any grid.
