# Validating against Moser, Kim and Mansour

## Choosing the grid

The first plan was 256 x 128 x 160, on the guess that second-order differences would need it to
come within 1.5%. Then the first demo, 96 x 64 x 80 in a box of 2 pi by pi, met every limit. That
was partly luck: the finer and longer run is further from the reference.

| Run | dx+, dz+ | Averaged | Re_tau | Worst U | Peak u' |
| --- | --- | --- | --- | --- | --- |
| First demo, `rk3`, Re_b 2800 | 11.8, 7.1 | 250 | +0.08% | +0.55% | +0.95% |
| 192 x 128 x 128, one solve, from a regridded field (efa0235) | 11.7, 5.8 | 445 | -0.75% | +1.2% | +0.75% |
| The same, from the built-in start (55f471f) | 11.7, 5.8 | 1000 | -0.81% | +1.2% | +1.1% |
| The same, with rewritten kernels, on 2 x 2 pencils (4346400) | 11.7, 5.8 | 1000 | -0.62% | +0.99% | +1.3% |
| 384 x 128 x 256 (b9a4bee) | 5.8, 2.9 | 500 | -0.28% | +0.59% | +0.27% |

The larger grid would have taken two hours on the busy machine at hand, so the case has the smaller.

## What the run found

With `rk3-one-solve`, the case blew up at step 59, during the start's rolls, where `rk3` passed.
The step's controller was changed for it (515cfb5). An earlier run had seemed to show that a finer
grid survived, but its build still ignored the scheme's setting: two "different" schemes that
reached exactly the same time after 120 steps gave that away.

The same case ran on a second machine, with another build and thread count, and was stopped and
resumed once. The first 12,000 lines of its diagnostics were the same to the byte.

## The low pressure and the skewness of v

The rms pressure was 3 to 7% low, and the skewness of v at the wall was -0.6 against 0.3. A first
refinement, in a box of pi by pi / 2, decided nothing: so small a box matters more than the grid. A
wrong sign looks like a bug, and one solve a step has a pressure that is extrapolated and half a step
old, so I suspected that first. It is the spanwise spacing.

**The exported p.** I solved for the instantaneous pressure of the validation run's `final.h5` in NumPy,
from u, v and w alone, with advection in divergence form. At six heights from the wall to the centre
the exported p had 0.9993 to 1.0008 of its rms, and a correlation of 0.9989 or more.

**The statistics.** For one sample on four workers, `moments/pp` and `skewness/v` equal NumPy's from the
exported field to 1e-15.

**The scheme and the grid.** In a box of 2 pi by pi at Re_b 2793, over 300 to 600 time units, at
188d0bb. The base grid has the validation's spacings, 11.7 by 5.8 wall units and 128 cells in y.
Standard errors are 0.02 to 0.05 for the peak of p, 0.01 to 0.02 for its centre, and 0.05 to 0.17 for
the skewness at y+ = 1.

| Run | rms p: wall, peak, centre | Skewness of v at y+ = 1, 5 | Flatness of v at y+ = 1 |
| --- | --- | --- | --- |
| Base | 1.43, 1.74, 0.726 | -0.55, -0.36 | 63 |
| `rk3` | 1.44, 1.75, 0.727 | -0.46, -0.28 | 54 |
| `cfl = 1` | 1.40, 1.71, 0.724 | -0.59, -0.34 | 57 |
| CaNS (245a233), same grid and frame, averaged in NumPy | 1.42, 1.74, 0.692 | -0.56, -0.30 | 62 |
| Half dx | 1.42, 1.74, 0.730 | -0.47, -0.36 | 59 |
| Half dy | 1.44, 1.75, 0.723 | -0.44, -0.34 | 34 |
| Half dz | 1.45, 1.77, 0.752 | 0.33, 0.06 | 44 |
| Half dx and dz | 1.47, 1.83, 0.756 | 0.42, 0.05 | 40 |
| The reference, in its larger box | 1.53, 1.88, 0.792 | 0.28, 0.04 | 23 |

Another code with the same differences has the same errors, the time step plays no part, and halving dz
alone turns the sign. With a flatness of 20 to 60, v at the wall is made of rare, narrow events, which
cells of 6 wall units presumably cannot hold.

**The full box.** On 384 x 128 x 256 cells, averaged for 500 time units, the rms pressure is the
reference's to 0.2% at the wall and the peak, and 2% low at the centre, with standard errors of 1 and 2%.
The skewness is 0.41 at y+ = 1 and 0.04 at 5. Every velocity figure is within 0.7%. The shipped case keeps
its grid, which meets every limit at a fifth of the cost.

**The flatness in that table is wrong.** Both millrace and the NumPy average of CaNS divided moments
that had been averaged to the centres, which nearly doubles it at y+ = 1
([wall-statistics.md](wall-statistics.md)). That is why halving dy seemed to help. Formed on the faces,
it is 37 on the base grid and 25 +- 3 with half dz, against the reference's 23.

## The other cases

Neither had been averaged then. With default settings at 515cfb5, `retau550.toml` ran 480 steps, to
t = 10.6, with Re_tau from 514 to 561. The cells of `retau1000.toml`, in a box of pi / 2 by pi / 4,
ran 824 steps to t = 10, and ended at Re_tau 989. From the synthetic start, the same cells (128 x 512 x 144) held Re_tau
between 962 and 1003 for 500 steps, and those of `retau5200.toml` (96 x 1408 x 96) between 5000 and
5350 for 300.

## The frame moves the friction

With the longer step and a frame at 0.72, the shipped case missed the limit on mean velocity in two of three seeds. The step was the obvious
suspect, but its ensembles had put its effect on the friction at 0.03% or less. The runs below, of 63 turnovers each with errors of 0.2,
point to the frame, which changes the error of the differences in x. It had been moved to 0.77 for another reason ([long-step.md](long-step.md)).

| Frame | Re_tau, by seed | Worst U |
| --- | --- | --- |
| 0.72 | 176.1, 175.9, 176.5 | +1.5%, +1.9%, +1.3% |
| **0.77** (44a7227) | 176.6, 176.5, 176.7 | +1.1%, +1.4%, +1.1% |
| 0.8 (44a7227) | 176.6 | +1.2% |
| 0.8, in 0.1.0 | 176.7 to 177.0 | +1.0 to +1.2% |

The mean-flow share changed from 3/8 to 3/4 together with the frame, and the two were not varied apart.

## The step of 0.68 viscous units

A coarse grid may now take up to 0.7 viscous units, so the shipped case ran again at a3991cb, in double precision. It takes 19,200 steps
where it took 23,700. The margin on the mean velocity was thin, and I expected a seed to miss. None did.

| Seed | Re_tau | Worst U | Peak rms u, v, w | rms p: wall, peak, centre |
| --- | --- | --- | --- | --- |
| 1 | 176.54 +- 0.24 | +1.3% | +1.6%, -1.0%, -1.4% | 1.49, 1.81, 0.73 |
| 2 | 176.64 +- 0.21 | +1.2% | +0.75%, -1.1%, -1.5% | 1.49, 1.80, 0.71 |
| 3 | 176.57 +- 0.12 | +1.3% | +1.1%, -1.2%, -1.3% | 1.48, 1.80, 0.72 |

## Re_tau 590 at full size

Lee and Moser's channel at 550 has the flow rate of `retau550.toml` nearly, but a box twelve times its area. Moser, Kim and Mansour's at 590 has the same box, and
files that the tool already read, so the flow rate changed and not the box. Their mean profile integrates to `re_bulk` 10,954. The files are in `hkroeger/insightcae`.

The flow developed for 150 time units on 192 x 128 x 192 cells, at 4% of the cost of the whole. That grid gave Re_tau 578 over its last four turnovers. The fine run, at af2901d, left out 30 more.

I first asked for `until_converged = 0.002`. At 17 turnovers the error was 0.32%, and the verdict said that 0.2% needed 567 more time units, which I did not have. So I
gave the run a fixed end at 25 turnovers, where the default limit of 0.5% applies. It ended with 0.21%: an error from five batches is itself rough. The rms of u at the centre is 8 +- 4% high,
where the reference's is 0.775 and that of del Alamo and Jimenez, in a large box at 550, is 0.792. Only a longer run can say whether that is more than sampling.

dz is 4.8 wall units here, and the skewness of v at y+ = 1 is still -0.54 against 0.33, as it is with 5.8 at Re_tau 180.

The comparison showed a fault in the tool. The files of skewness and flatness have no row at the wall, so their circles had been drawn one height too low. No figure in a table came from the plots.

## Figures that left the manual

`retau180.toml` ran again at af2901d, and every figure of the tool's table equalled a3991cb's, over the same 19,184 steps. These are from older builds.

| In wall units | 192 x 128 x 128 | Half dz, in 2 pi by pi, 25 turnovers | Half dx and dz, before 0.1.0, 32 turnovers | Reference |
| --- | --- | --- | --- | --- |
| rms p at the wall, its peak, and the centre | 1.48, 1.79, 0.72 | 1.47, 1.81, 0.74 | 1.53, 1.88, 0.77 | 1.53, 1.88, 0.79 |
| Larger terms of the vv, ww and uv budgets, at their peaks | 5 to 19% low | 5 to 23% low | Within 4% | |
| Skewness of v at y+ = 1 and 5 | -0.40, -0.34 | 0.29, 0.06 | 0.41, 0.04 | 0.28, 0.04 |
| Flatness of v at y+ = 1 and 5 | 37 +- 1, 16.6 | 25 +- 3, 12.9 | | 23, 12.9 |

At Re_tau 585, with 192 x 256 x 192 `"natural"` cells in a box of pi by pi / 2, the dissipation in the first cell was 0.221 over 3.7 turnovers. That equalled the viscosity times the variance
of the vorticity to four digits, as it must at a wall.

The error bars were first counted at d3fbe9b, with a fixed step of 0.1. These are the shares within one error and within two. One more seed in each column blew up in transition at that step.

| Quantity | To time 400: 96 of 119 seeds had bars | With `until_converged = 0.004`: 79 seeds |
| --- | --- | --- |
| `re_tau` | 80%, 96% | 70%, 95% |
| `u_mean` | 75%, 95% | 71%, 92% |
| `uu` | 75%, 97% | 72%, 94% |
| `vv` | 81%, 97% | 76%, 93% |
| `uv` | 87%, 98% | 83%, 96% |
| `flatness/u` | 74%, 96% | 74%, 95% |
| `budgets/k/dissipation` | 82%, 97% | 76%, 94% |

The count in the manual is at af2901d, with the adaptive step. Its 128 seeds are three runs of consecutive numbers between 1 and 185. The count with `until_converged` was not repeated.

## The long step at the limit

With the long step, two runs of `retau180.toml` gave Re_tau 176.27 and 176.26, and both just missed the limit of 1.5% on the mean velocity. That is 1.0% under the reference's friction.

| Cause | Its part of that | How I know |
| --- | --- | --- |
| The grid | 0.5% or more | 256 cells in x gave 177.17 +- 0.18, and +0.99% in the mean velocity. The mean flow crosses as many cells in a step there |
| The step | 0.11 +- 0.06% | Two independent pairs of ensembles of `large180`, against half the step, each gave 0.11 +- 0.08% |
| Sampling | +-0.1 to 0.16% | A run's own standard error |

The shipped case keeps its grid, since the finer one costs 1.75 times as much. The second run also missed the tool's limit of 1e-9 on a spectrum's sum, with 1.5e-9. Other runs in mixed
precision gave 0.7e-9 to 0.9e-9, and the case's own double precision gives 2e-13.

## The runs against themselves

Five more runs at Re_tau 180, with plain steps, meet every limit. Each run also agrees with itself:

| Check | Re_tau 180 | Re_tau 590 |
| --- | --- | --- |
| The total shear stress's largest departure from a straight line, over the wall stress | 0.2% | 0.5% |
| The largest residual of the budgets of k, uu, vv, ww and uv, over that budget's peak source | 1.1% | 0.5% |
| The sum of a spectrum, against its variance | 2e-13 | 1e-10 |

**Whose miss it is.** The six seeds above with plain steps and the frame at 0.77 have Re_tau 176.59 +- 0.08, and +1.1 to +1.4% in the mean velocity; 0.3.0's own run has 176.6 and +1.4%. So 0.85 of
the 1.0% was there before. The two long runs are 0.18 +- 0.10% under those six, and with the ensembles the step's part is 0.13 +- 0.05%. That is far within the step's own bound, but it is half
of the margin that the grid had left, and a run's noise is the other half. 224 cells in x should give about +1.2%, at 1.36 times the cost. That has not been run to its end.
