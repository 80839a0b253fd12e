# Choosing the step

## The problem

Three-stage Runge-Kutta is stable for advection up to a CFL number of 1.73. Turbulence runs well at
2.3, a third more simulated time for nothing, because its peaks of speed are small and brief. The
first controller took 2.3 from the peak speed two steps back, so that nothing waited. It passed 1,000
time units at Re_tau 180 in a small box, and I took that as proof. It was not.

## What failed

**Nearly laminar flow.** Its peak speed never goes away. The largest stable CFL number of the centre
line, by bisection on a laminar channel with noise of 1e-8 (16 x 32 x 8, and a finer 16 x 48 x 8):

| Scheme | Walls' frame | Frame at 0.8 |
| --- | --- | --- |
| `rk3` | 1.75, 1.80 | 1.90, 1.95 |
| One solve, mean u div(u) / 4 added | 1.65, 1.50 | 1.80, 1.65 |
| One solve, 3/8 (chosen) | 1.75, 1.80 | 1.65, 1.95 |
| One solve, 1/2 | 1.75, 1.80 | 1.50, 1.95 |
| One solve, 3/4 or 1 | 1.75, 1.80 | 1.35, 1.95 |

A second limit on the plane mean of u cured this case, and only this one.

**The start's rolls.** Within minutes of one solve becoming the default, four ordinary grids blew up
near time 3, the shipped Re_tau 180 case among them. The rolls are smooth, and hold their peak for
dozens of steps. Grid noise grew by about 30% a step while the `cfl` column showed a steady 2.3;
then it read 2.6, 20, 300,000. `rk3` breeds the same noise, but its projections contain it. My small
boxes had survived by luck.

| Sign of trouble | Result |
| --- | --- |
| The energy residual | Noisy at 1% of the dissipation; no clear threshold |
| Norms of the speed (2, 4, 8, 16) over its peak | The same for rolls and turbulence: 0.65 against 0.5 to 0.66 |
| Peak speed over peak strain, a width in cells | Smooth flow above 8, turbulence 2 to 4, rolls about to break 4 to 7 |
| dt max\|div(U3)\| | Rises exponentially from 0.002, twenty steps before the speeds move; turbulence 0.05 to 0.3; explosion from about 2 |

## What was built

The last two. The width lowers the CFL number to 1.6 for a smooth flow, in both schemes, and replaces
the limit on the mean. The divergence, held under 0.4, is the net beneath it. With thresholds of 8 and
16 cells for the width, the rolls still bred noise, and the net held it at CFL 2.0; with 4 and 8 the
energy residual stays under 0.05% through the start.

Both are measured in the divergence sweep, which waits on memory anyway, and they ride on the flow
rate's sum during the solve. That removed the lag too, which I had assumed was the price of not
waiting. The lag had been doing harm of its own:

| Controller | Largest `cfl` on four very coarse grids | Blow-ups on the coarsest, 16 seeds | Its energy residual |
| --- | --- | --- | --- |
| Lagged | 3.5 to 5.1 | 1 | 4.6% |
| Lagged, growing at most 5% a step | 3.5 to 3.8 | 0 | 3.9% |
| Present | 2.8 to 3.0 | 0 | 0.3% |

More Jacobi relaxation (1.5 or 2 times), or a sweep in the third stage too, changed nothing that 16
seeds could show, and doubling it lowered the laminar limit to 1.35.
