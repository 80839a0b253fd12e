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

## Not done

Weak shear, canopies, stable layers and sliding walls were not checked against seeds. A map of linear drag
is taken to grow as the square of the speed, which can leave the floor up to half too low where it takes most of the drive.
