# The long step on thin wall cells

## The problem

At Re_tau 1000 with a first cell of 0.3 wall units, 71 million points took steps of 0.00825, just as 0.3.0 did. A natural grid took 0.0112, and accuracy allows 0.0117.

I printed every limit at every step, and the broad values in every plane, on 192 x 512 x 180 of those cells from a synthetic start. Three limits stood in a row:

| Limit | Where | The step that it allows |
| --- | --- | --- |
| The broad lag, 0.9 | y+ = 15, where v crosses a cell | 0.0084 at time 0.8, and 0.0090 at 3 |
| Broad speed and damping, 2.8 | The first plane above the band | 0.0106 at time 0.8, and 0.0100 at 3 |
| The energy's error, 0.25% | While the start adjusts, from time 0.6 on | 0.0111 at time 0.8, and 0.0099 at 2 |

The first is measured. The others are scaled from their printed values at that step, so they also estimate each change's gain: 1.17 times for the first, about 1.03 for the second, and 1.12 for
the third. Each is hidden until those before it are mended. A long step may pass the first by 12%, but only once the plain limit already lets it be long, which here it hardly did.

## The true bound

The 0.9 keeps the stages' divergence stable, and was found before the term for gusts and the long weights. I made a frozen linear model of one wave with everything that the step has now.
These are the largest stable lags in x and z alone, in the worst direction, where the plane's mean flow crosses 0.45 of a cell. Each entry is for the plain weights, and then the long ones.

| 4 nu dt / dy² | v at rest | v crosses 1 cell | 2 cells | The old rule with such a v | The new one |
| --- | --- | --- | --- | --- | --- |
| 0.3 | 1.58; 1.24 | 1.06; 0.64 | 0.70; 1.04 | 0.40; 0.51 | 0.47; 0.57 |
| 1.05, explicit | 0.96; 1.24 | 0.64; 0.76 | 0.56; 1.02 | The same | 0.57; 0.68 |
| 3 | 1.40; 1.24 | 1.16; 0.82 | 0.98; 1.14 | The same | 0.70; 0.81 |
| 6 | 1.38; 1.24 | 1.22; 1.16 | 1.06; 1.16 | The same | 0.78; 0.88 |
| 15 | 1.36; 1.24 | 1.28; 1.24 | 1.20; 1.20 | The same | 0.84; 0.95 |

The lag peaked at a stiffness of 6, where v hardly matters: viscosity damps the wave that v turns most by 1 / (1 + 2 nu dt / dy²). So v's share now has that factor, and no limit was raised.
The rule touches the model's bound at two entries. It passes it a little with the plain weights in the last explicit plane, if the mean flow there crosses 0.75 of a cell (0.51 against 0.57).

The broad speed had doubled all that the fluctuations add, in case all of it was v's. It was then cut to the worst cell's speed, so it grew with the box. Now v counts in it as in the lag.
That leaves out under 0.75 of a cell outside the band, and the polygon lies 0.3 to 0.9 inside [the region](stable-step.md#the-region) of the waves that v turns, which have only half of the damping in y.
This is an argument and not a proof. The scans are its test.

The energy's error is reckoned for the plain weights. A long step of 0.0118 has the energy residual of a plain one of 0.0086: within 0.02% of the dissipation for both, from time 0.5 to 3.5.
So a step that this limit lets be long may pass it by 35%. A vortex dipole, whose step is far shorter, gains nothing.

| Option | Verdict |
| --- | --- |
| A lag of 1.3 in all turbulence | The model's worst is 1.1, and convection would take a longer step with no check of its accuracy. Not built |
| Judging by the widened step whether it is long | The step would change four times as fast as the lag, which itself depends on the step. Not built |
| Summing the true speed too | Two more sums in every cell and plane. Not built |
| **A share of v that falls with the stiffness** | One product for each plane of a tile |

## The result

From a synthetic start to time 3, in mixed precision on 2 x 2 pencils of 8 threads, once each. No step was halved.

| First cell | Steps before, 71 million points | Now | Mean dt | With 604 million points |
| --- | --- | --- | --- | --- |
| 0.2 | | 263 | 0.01146 | |
| 0.3 | 368, in 89 s | 263, in 66 s | 0.01146 | 0.01113, to about time 2.9 |
| 1.0 | | 262 | 0.01147 | |
| Natural | 289, in 46 s | 260, in 40 s | 0.01157 | 0.01134 |

On 2.1 billion points with a first cell of 0.3, the mean was 0.01133, where 0.3.0 had 0.00691.

The divergence after a projection reached at most 3% of the alarm for wrong bits with a first cell of 0.3, and 10% with thicker ones.

Cuts of 64 by 48 cells of twelve shipped cases keep their step within 0.3%, but for `retau180` (2% longer) and `rotating180` (12%). That is within their first
few hundred steps. 22 twins of a developed cut of `rotating180` have no gradient out by 0.6%.

**The start's own transient is less accurate at the wall.** Against a twin, the worst rms gradient below y+ = 3 was out by +3.3, +3.8 and +6.5% in the three half units from time 0.5.
At the old step it was +1.7, +1.6 and +2.7%. The core had -0.7% with both. So equal error holds for developed turbulence, and not for these violent first units, which no statistics should include.

## What the worst cells are

With 604 million points, dt max|div| reached 21, and its guard of 8 cut the step by 6 to 12% for much of the time from 1.5 to 3. With 71 million it reached 2. I took it for an instability.

I cut the strongest events of the smaller box into boxes of 48 by 48 cells, and multiplied them by 1.25 to 2.4. Those with such a divergence are vortices at y+ of about 15, with a core one cell wide
in z. dt times their gradient is 10 to 20. At a divergence of 6 their v, w and p are smooth, and close to those at a quarter of the step. From about 13 they do blow up.

| Guard on the worst cell | The five strongest events |
| --- | --- |
| None, with only the limit of 2.6 on the speed | All three that were tried blow up |
| 16 | One blows up, and another reaches 145 |
| **8** | All survive, in 95 to 121 steps, where 90 would be the full step |

So the guard stays. These local cures lost. They are in the commit "Try cures for the strongest vortices, set from the environment".

| Cure | Verdict |
| --- | --- |
| A share of 0.18 for gusts, for 0.35 | Vortices survive with no guard, but fast sweeps along z go from 2 or 3 to 8 |
| At most two cells of v in that term | 0 to 7% fewer steps in an event. But the model then has a growth of 1.3 a step where v crosses 8 cells, as it will on thinner cells |
| No mean-flow term | It removes a mode in the first cells, but sweeps get worse, and the error at the wall would need new ensembles |
| All three, more mildly | 1 to 8% fewer steps in an event, and so perhaps 2% of a run |
| The term for gusts weighted by W; other W, relaxation, curvature or viscous pressure | No gain to speak of. A W of twice the step blows up |

## A still longer step

A z³ term of 0.131 and a lengthening of 0.45 would give 7% more at best. I did not take it. The lag is already at its limit early in the start, the two guards on the worst cell bind in large boxes,
and the wall's error in strong events is the long step's weak point. It was not run.

## Other flows, tried by a model that did not write the rule

Eight flows ran at Re_tau of about 180: scalars at Pr 0.025, 1 and 7, a canopy, stable and unstable stratification, rotation about z, and transition from the default start.
Each had 64 x 96 x 48 and 48 x 320 x 32 tanh cells (half as many in y for the canopy), with a first cell of 0.2 wall units in mixed precision, and of 1 in double.
From two to four fields of each, the default step and 0.3.0's were compared with about a third of the step, over 5 to 12 time units. None of 382 runs blew up or raised an alarm.

| Flow | Step, over 0.3.0's | Worst error of the friction, mean velocity or Nusselt number | Of an rms velocity or scalar |
| --- | --- | --- | --- |
| Pr 0.025, Pr 7 and the canopy | 1.00 to 1.02 | 0.07% | 0.5% |
| Pr 1 | 1.02 to 1.18 | 0.05% | 0.4% |
| Stable | 1.03 to 1.25 | 0.06% | 0.8% |
| Unstable | 1.28 to 1.33 | 0.08% | 0.8% |
| Rotation | 1.21 to 1.35 | 0.10% | 1.1 ± 0.3%, on the quiet side |

Twins then followed the last three. These are their worst figures in per cent, in the second and third of their four windows, of 4 time units (2.5 on 320 cells).

| Flow | Cells in y; first cell | Twins | rms velocity | rms gradient |
| --- | --- | --- | --- | --- |
| Rotation | 96; 0.2 | 20 | -0.45 ± 0.10 | -1.5 ± 0.3 |
| | 96; 1 | 20 | -0.39 ± 0.05 | -1.2 ± 0.2 |
| | 320; 0.2 | 11 | -0.34 ± 0.09 | -0.8 ± 0.3 |
| Stable | 96; 0.2 | 20 | -0.33 ± 0.04 | -0.9 ± 0.1 |
| | 96; 1 | 20 | -0.36 ± 0.05 | -0.9 ± 0.1 |
| Unstable | 96; 0.2 | 20 | +0.22 ± 0.12 | +0.7 ± 0.4 |
| | 320; 0.2 | 9 | -0.17 ± 0.07 | -0.8 ± 0.3 |

The stable flow turned laminar in the smaller box. In the fourth window the twins begin to part. Its worst figure is +6.7 ± 4.0% for dv/dx at the unstable flow's wall, which only an ensemble could settle.
In transition, twelve seeds had the friction velocity within 0.25% up to time 9, its peak at -0.04 ± 0.09%, and its mean from time 5 to 25 at +0.3 ± 0.2%. So the rule was left as it is.

**A false lead.** The statistics of those short runs had rms vorticities out by up to 7% at a quiet wall. Budgets are sampled rarely, and so at other instants in each run.
Eight pairs of fields at one instant, after 5 time units, had every rms gradient within 1.1% near the walls, and within 4% in any one plane.
