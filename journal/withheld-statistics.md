# Figures that a run cannot know

0.3.0 gave three kinds of figure that looked sound and were not. Each was measured before it was changed.

## A travelling wave counted as turbulence

Moments are taken about each instant's plane mean, which removes a uniform Stokes layer. A travelling one has no plane
mean. A model found a peak ww+ of 139 where 1 is right, and a dissipation at the wall up to 200 times too large.

Which others are spoilt? One run at Re_b 3173 had 64 x 64 x 48 cells in 7.57 x 2 x 3, and a wave of amplitude 0.75, period
26.18 and wavenumber 1.66. From 41 snapshots, each variable's mean along z was averaged at the wave's phase. This is the
largest share of the variance at any height that moves with the wave:

| Harmonic | u | v | w | p |
| --- | --- | --- | --- | --- |
| First | 0.06% | 0.04% | 99.3% | 0.55% |
| Second | 0.39% | 0.06% | 0.03% | 0.15% |

So only w is spoilt, with whatever holds it twice, or its slopes along x and y: the vorticity along x and y, and the
budgets of ww and k. The pressure is not. By symmetry w has only odd harmonics and the others even ones, so uw, vw, wp and
a scalar's flux along z are clean. The density of the wall's stress along z is that of the real stress, as it is over walls
that oscillate as a whole, and stays.

| Option | Outcome |
| --- | --- |
| Subtract the laminar layer | The rest is a hundredth of it, so an error of 0.5% in its amplitude is an error of 100%. Not built |
| Averages by phase | The cure, and new stored sums. Not yet built |
| Blank only the wave's own modes of the spectra | Right, but a sum that skips NaN would then pass for the variance. Not built |
| Leave the datasets out | Scripts for 0.3.0 would stop, for every figure |
| NaN, with the reason in the verdict and on the dataset | Chosen. The verdict already reaches `status`, the page, the report and `compare` |

The diagnostics' `turbulent_energy` includes the wave too. It stays, since rows are compared after a restart, and its
definition is true. The report and Python label it for what it is.

## Convection's rolls

Rolls keep their direction for longer than any run, so the error of `uu` covered the mean of the seeds 12% of the time.
Errors were first kept for a list of quantities that a turn about y leaves alone, and `moments/uu_plus_ww` is new.

The guess was that this would leave only honest errors. That was partly wrong. Twelve seeds were run at each of two
Rayleigh numbers, with 16^3 cells in 4 x 2 x 4, to time 1000. This is how often the mean of the seeds lay within two errors,
over all heights:

| Quantity | Ra 100,000 | Ra 50,000 | Worst departure at 50,000, over the profile's peak |
| --- | --- | --- | --- |
| `moments/uu_plus_ww` | 94% | 29% | 6.8% |
| `vv` | 94% | 66% | 1.6% |
| `budgets/k/dissipation` | 95% | 58% | 6.7% |
| The scalar's variance | 96% | 25% | 5.9% |
| The Nusselt number | 100% | 46% | 0.6% |

At 50,000, three seeds kept a pattern with `uu` near `ww`, and the others rolls with a direction.

### A least Rayleigh number, which lost

Withholding every error seemed to deny honest ones to all stronger convection. So more flows were run, each to time 1000
on 16 cells in y and 3 to 7 for each unit of length. The first eleven had 6 seeds, and the last five 7 or 8.

| Rayleigh | Prandtl | Box in x and z | Nusselt | `vv` | The scalar's variance | `pp` |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 1 | 4 x 4 | 17% | 17% | 27% | 33% |
| 50,000 | 1 | 4 x 4 | 50% | 50% | 17% | 26% |
| 100,000 | 1 | 4 x 4 | 100% | 96% | 94% | 80% |
| 100,000 | 1 | 6 x 3 | 100% | 89% | 95% | 100% |
| 100,000 | 1 | 8 x 8 | 100% | 98% | 89% | 90% |
| 200,000 | 1 | 4 x 4 | 100% | 97% | 96% | 99% |
| 200,000 | 1 | 8 x 0.3, flat | 0% | 4% | 10% | 6% |
| 300,000 | 1 | 2 x 2 | 83% | 98% | 94% | 92% |
| 1,000,000 | 1 | 4 x 2 | 100% | 100% | 97% | 100% |
| 200,000 | 7 | 4 x 4 | 100% | 90% | 83% | 94% |
| 400,000 | 7 | 4 x 4 | 67% | 90% | 83% | 69% |
| 700,000 | 7 | 4 x 4 | 44% | 74% | 67% | 57% |
| 100,000 | 0.1 | 4 x 4 | 100% | 97% | 100% | 91% |
| 100,000 | 0.71 | 3 x 3 | 79% | 82% | 98% | 77% |
| 100,000 | 1 | 2 x 2 | 71% | 88% | 79% | 77% |
| 200,000 | 1 | 6 x 1 | 71% | 76% | 71% | 62% |

The first eleven suggested a rule: give errors where the Rayleigh and Grashof numbers both reach 100,000, in a box as wide as
it is high, but never for the pressure. It was built ("Try a least Rayleigh number for convection's errors"). The last five were
run to test it. It admits four of them, and three of those fail. At a Prandtl number of 7 the cover even falls as the Rayleigh
number rises. These grids are coarse, which may be why, but a user's may be too.

So every quantity fails somewhere, the Nusselt number included, and nothing in the case says where. All errors are
withheld. That loses those that would have been honest, and several seeds give them back. The verdict still tests the
batches' error of the Nusselt number, which tells that a run has settled in its own pattern. Convection under a weak shear
keeps its errors, and was not measured.

## The bulk velocity under a fixed gradient

There the friction is known, yet the verdict tested its error. A model saw errors of 0.2 to 0.7% in the bulk velocity
beside 0.5 to 1.5% in the friction, and concluded that runs were asked to go on needlessly. Testing the bulk velocity's own
error would have been wrong, for that error was itself too small. The bulk velocity remembers for about 8 turnovers, and a
batch lasts 3.

One run at Re_tau 180, with 24 x 40 x 24 cells in 3.14 x 2 x 1.57, was cut into overlapping spans from its 2,950 turnovers.
The table gives each estimate's mean, and how often two of it covered the whole run's bulk velocity.

| Turnovers | True scatter | From the friction | From its own batches | From 5 long batches | From its ratio to the friction velocity |
| --- | --- | --- | --- | --- | --- |
| 15 | 0.54% | 0.78%, 97% | 0.24%, 58% | 0.24%, 58% | 0.82%, 97% |
| 25 | 0.47% | 0.52%, 94% | 0.19%, 54% | 0.27%, 69% | 0.56%, 96% |
| 50 | 0.37% | 0.34%, 88% | 0.15%, 58% | 0.30%, 82% | 0.37%, 91% |
| 100 | 0.28% | 0.21%, 84% | 0.15%, 76% | 0.29%, 90% | 0.26%, 93% |
| 200 | 0.20% | 0.13%, 80% | 0.14%, 86% | 0.24%, 93% | 0.19%, 95% |

The ratio is the skin friction in another form. It follows the slow wandering only weakly, so its batches are nearly
independent, and since the true friction is known, its error is the bulk velocity's. The verdict now tests it, and it is a
floor under `bulk_velocity_error` and the errors of `u_mean`. So such runs take a little longer to converge, not less.

## Figures that left the manual

This table shows how often the mean of several
seeds lay within two of the errors that their batches would give, over the whole height. A scalar with `buoyancy = 1` and
`noise = 0.01` is held at 0.5 below and -0.5 above. Each run has `stretch = 1.0`, and goes from rest to the time 1000.

| Rayleigh | Prandtl | Box | Cells | Seeds | The Nusselt number | `vv` |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 1 | 4 x 2 x 4 | 16 x 16 x 16 | 12 | 46% | 66% |
| 100,000 | 1 | 4 x 2 x 4 | 24 x 24 x 24 | 56 | 95% | 92% |
| 200,000 | 1 | 8 x 2 x 0.3 | 48 x 16 x 2 | 6 | 0% | 4% |
| 700,000 | 7 | 4 x 2 x 4 | 20 x 16 x 20 | 8 | 44% | 74% |

Even in the second row, `uu` was covered only 12% of the time, since 43 of those runs kept one direction of their rolls.
