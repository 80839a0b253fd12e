# One estimator, and floors for the means that wander

## The problem

Models that tested 0.4.0 found that profiles, local averages and turbines each had a jackknife of their own, and that only the first
took out a pulsation, had floors or withheld anything. The floors were given to three quantities by name.

## The design

An `Estimator` turns the pieces of any span into gains and an error. Windows, slots of windows and runs of rows are all such pieces.

A `Wandering` has the errors of the slow means. Each of those obeys H dq/dt = drive - k q - noise, where k is how fast the drag or the
wall's flux grows with q. The noise is what is left of the measured drag, and forgets quickly. So the error of q is that of the noise
over k, or over the matrix of k and the Coriolis force. The sums are then shifted by that error, and every quantity is formed again. Its
change is its floor, so no quantity is named, and a new one needs nothing.

## Measurements

All are open channels, with a synthetic start long before the first span. Each figure is the scatter of the spans over their rms
error, and the share within two errors of the mean of all spans, over every height. The same saves were exported by both builds.

| Case | Spans | Quantity | 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| 4 x 1 x 2, 16³ cells, Re_b 2200, a source of 0.01 and a cold wall; 6 seeds | 48 of 600 | scalar's mean | 2.24, 64% | 0.94, 96% |
| | | its variance | 1.12, 90% | the same |
| That box under a gradient of 0.0045, viscosity 4.2e-4, scalar held at wall and lid; 4 seeds | 32 of 450 | scalar's mean | 1.05, 86% | 0.88, 95% |
| | | `w_mean` in wall units | 1.18, 88% | 0.88, 96% |
| That box at Re_b 2400, rotation 3e-4 about y; 7 seeds | 56 of 360 | `w_mean` | 1.29, 85% | 0.63, 98% |
| | | `stress/coriolis` | 2.33, 58% | 0.51, 98% |
| 3 x 1 x 1.5, 24 x 16 x 18 cells, gradient 0.02, viscosity 6e-4, one turbine; 3 seeds | 24 of 350 | `u_mean` | 0.85, 93% | 0.81, 95% |
| | | `w_mean` | 1.13, 89% | the same |
| | | `re_tau` | 0.86, 88% | the same |
| | | power | 0.42, 100% | 0.37, 100% |
| 3 x 1 x 2, 20³ cells, wind 1, rotation 0.005, viscosity 2.2e-4; 18 seeds | 72 of 1400 | `re_tau` | 1.56, 76% | 1.11, 92% |
| | | `u_mean` | 1.22, 86% | 0.73, 95% |
| | | `w_mean` | 1.58, 79% | 0.74, 97% |
| | | `vv` | 1.63, 76% | 1.08, 87% |

Forty seeds of the first case ran with `until_converged = 0.007` and no `start_time`, and ended after 19 to 201 turnovers. Two errors
covered `re_tau` in 98%, `u_mean` and `uu` in 97%, `vv` in 98%, `w_mean` in 99%, the scalar's mean in 93% and its variance in 88%.

## Wrong guesses

- I expected the bulk's inertial oscillation to explain the Ekman layer's friction. By the linear model it can only shrink that error.
  The stress has a correlation of 0.03 to 0.08 out to 30 turnovers, as the turbulent energy has, so the eddies themselves change slowly.
  Longer batches are the remedy, and in these spans much of their gain is Student's factor for five batches.
- A scalar's floor at first left out that a span of a few memories has less variance than a long one implies. It gave 0.76 and 99%.

## Memory between batches

A later survey had these flows. Unless it says otherwise, each is an open channel of 4 x 1 x 2 with 16³ cells and a stretch of 1.4.
Each fixed span began from an earlier run's last field, with a new seed, and left out its first 15 turnovers or so.

| Flow | Case |
| --- | --- |
| Plain; pulsating; slowly rotating | Re_b 2400; with an amplitude of 0.15 and a period of 20; with a rotation of 3e-4 |
| Fixed gradient | Viscosity 1/2400, gradient 0.0044 |
| Oscillating walls | Re_b 2800, amplitude 0.25, period 10 |
| Sliding walls | Closed, 4 x 2 x 2.5, 16 x 20 x 16 cells, stretch 1.5, walls at -1 and 1, viscosity 1/1500 |
| Rotation about z | Closed, 16 x 24 x 16 cells, stretch 1.6, Re_b 2400, rotation 0.03 |
| Ekman layer | As above, with a stretch of 1.6 |
| Canopy; linear drag | Viscosity 1/1600, gradient 0.012; height 0.25 and drag 2; a drag of 0.15 in the lowest 7 cells |
| Turbine | 3 x 1 x 1.6, 20 x 16 x 16 cells, stretch 1, viscosity 1/2400, gradient 0.016, diameter 0.62 at y = -0.55, thrust 1 |
| Rough ground | Viscosity 1/3000, gradient 0.0056, a sinusoid of height 0.12 and spacing 1 by 0.5 |
| Heated within | Re_b 2400, a source of 0.01 and a cold wall |
| Stable layer | Re_b 3000, Prandtl 0.71, bulk Richardson number 0.03. Turbulence died in 9 of 30 starts, which are not counted |
| Convection with shear | Closed, 4 x 2 x 4, stretch 1.3, viscosity 0.004, buoyancy 0.5, flow rate 0.5. With 0.2 the shear is weak |

[The manual](../docs/accuracy/validation-error-bars.md) has the results. Before the change, fixed spans covered a scalar's variance 85% of the time,
the turbine's `w_mean` 81%, and free bulk velocities 86 to 92%. The runs with `until_converged` under a flow rate or between sliding walls,
but for the heated ones, were made just before the last change below, which touches only floors.

Estimators were tried on those runs' windows, and on noise with a known memory. This is the cover with 16 batches, and the mean width
for noise without a memory.

| Estimator | Ekman stresses | A memory of a quarter of the span | Width |
| --- | --- | --- | --- |
| The plain jackknife | 84% | 47% | 1 |
| That times 1.3 | 93% | 57% | 1.30 |
| The larger of it and one from the four slowest cosines | 97% | 78% | 1.35 |
| A mean over memories, weighted by their likelihood | 93% | 82% | 1.14 |
| 1.1 times the factor for the neighbours' correlation r, taken as r + r² | 95% | 93% | 1.30 |

The last was chosen, and made the Ekman layer's long batches needless. Rarely it makes an error up to eight times too large by chance.
So local averages, whose verdict goes by their largest error, take its usual size instead. So do the floors: with it, 2 of 16 spans
had errors of ten times their scatter.

Ekman layers that ended once converged were biased by nearly one error, presumably by the tail of their transient. With a margin of 1.3 for short
spans, `u_mean` in wall units was covered 78% of the time, and with 1.6 it is 87%. That margin was chosen on the same seeds.

Runs with `until_converged = 0.01` now average for 1.0 to 2.5 times as long, and the most under a fixed gradient.

## A third survey

The lowest figures were measured again, from synthetic starts in mixed precision. Of 30 counts over 24 runs whose true cover is 95%,
about one should be 83% or less. These needed no change of the estimator:

| Flow | Runs | Cover |
| --- | --- | --- |
| Rotation about z, 68 turnovers | 40 | `re_tau` 98%, stresses 96% or more, `w_mean` 90% |
| Heated within, 66 turnovers | 40 | `re_tau` 95%, the scalar's variance 94% |
| Ekman layers with `until_converged = 0.01`, against six runs of 9,000 time units | 24 | `re_tau` 100%, `u_mean` in wall units 99%. The bias is 0.3 errors at most |

The wake's miss was real, and [is mended](bugs/errors-miss-the-drift-of-a-wake.md). Each of this page's two turbines had 24 seeds. With x and z kept, the cover of `w_mean`
rose from 87 and 94% to 96 and 98%. That of `uw` is 90 and 95%. The floor's constant was chosen on those seeds.

For a memory of a quarter of the span, r + 1.3 r² raised the cover of made-up batches from 92.4 to 93.8%. In the verdict's own test,
r + 4/3 r² gave only 92.4%, so it was dropped. With it, 24 more Ekman layers covered `re_tau` 96% and `u_mean` in wall units 92% of the time.
With eight batches, none of four such formulas passed 86.2%, though each made errors without a memory 1.6 times too wide.
