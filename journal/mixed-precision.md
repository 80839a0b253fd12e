# Mixed precision

## The problem

On 400 one-core machines a step of ce61c37 took 0.66 to 0.75 s. The median machine was busy for 0.32 s, and sent 13.4 MB. The step's length had reached what
accuracy allows, and the slowest machines were those with slow memory. So the next factor had to come from the width of the numbers.

A trial of the real solver with every field in float took 0.39 to 0.43 s on the same machines. With double fields and messages rounded to 22 bits it took 0.56 to 0.59.
So the bytes alone give 1.2, and float gives 1.7.

## Plain float is wrong

It rounds u about a large mean. A model of the step in three arithmetics gave these errors:

| | Float | The means in double |
| --- | --- | --- |
| Growth rate of a Tollmien-Schlichting wave of 1e-6; of 1e-9 | 1 to 20%; noise | 1e-6; 2e-6 |
| Laminar start-up | 1e-6 | 5e-20 |
| Mean of the first cell of a natural grid | 2e-5 to 5e-5 | 1e-7 to 2e-6 |
| A scalar of 300 +- 0.01, over its rms | 13 to 25% | 3e-7 |

## The split

Each field is a profile in double plus a fluctuation. The profile takes diffusion in y, the forces on it and the walls' values, stage by stage, and needs nothing from the
fluctuation. The Reynolds stress gathers in the fluctuation's mean, and the correction moves it across, with a sum that the step already had.

| Option | Why not |
| --- | --- |
| Freeze the profile for a step, and give the fluctuation its rate as a source | The fluctuation then holds h dU/dt, which swamps a disturbance of 1e-10 in any unsteady flow. Reasoned, not built |
| Split only in float, with a flag in each kernel | Two treatments of walls and forces, and double would no longer test what mixed runs |
| **Split in both precisions** | It costs 4 of 91 vector operations, and old saves must be split as they are read |

The mean flow's advection costs nothing: it goes into the weights that viscosity already had for each neighbour. Only v carrying the profile needs operations of its own.

The reference step still works on whole fields. The split step agreed with it to 1e-12 at the first run, on all 44 random cases.

**Hydrostatic pressure.** The means' forces on v (rotation, buoyancy) are large, and the pressure's guess cancels them only to second order in the step. That miss is
far larger than a tiny disturbance. One way was to keep a profile of p with its own history, and give the fluctuation the miss. I left out both the force and its pressure
instead. That is a slightly different scheme, with one error less, and p's profile is then a function of the other profiles. It also made the start's
`balance_forces` dead. The reference does the same by stepping a single column beside the field.

**Drag** is not linear. The fluctuation takes |S + u| u + S (2 S.u + u.u) / (|S + u| + |S|), in which nothing cancels. It costs a division, in the canopy's planes only.

**A scalar's conservation** multiplied the sum of div(u) by the planes' means, which for a temperature in kelvins magnifies round-off 30,000 times. The means now count
from the first plane's.

## v on the first faces

On a natural grid v on the first face is about 1e-6, and its correction is a difference of two nearly equal floats over a gap of 0.05 wall units. Mixed differed from double there by 0.11 of what
halving dt does, against a bound of 0.1. Now v is taken from continuity within a quarter of a cell's width of a wall, which is about seven faces. On the main job's grid the
figure is then 0.0006 with ghosts of 22 bits.

It has to wait for the halo, because the correction knows phi only behind a block, and so not u on its far faces. Two things went wrong with that:

- I first applied it wherever ghosts are filled, and so to a start before its projection. An open channel then differed from its mirror by 1e-5, since their depths differ.
- A step codes its halo before v is mended, and a restore would have coded it afterwards. The strip's scale could then differ by a power of two, if v were the largest value. A reading of the
  change found that; no test would have. v is now cleared on those faces before every exchange.

## Smaller things that float needed

- The variance of the speed, which sets the broad CFL limit, cancelled to noise of 3e-4 of the speed. The sums now leave out the mean flow's.
- The band's pivots were rounded from double, while a line with an excess of v found its own in float. Which lines share a vector depends on the tiles, so both are now found in float.
- Every thread pool flushes subnormal numbers, in double too. A decaying float field fills with them.

## What it cannot do

- **Very thin wall cells.** At nu dt / dy² = 1e5 the wall stress was 1% off ten steps after a start, and at 1e6 by 20 to 40%. A natural grid has 200, and mixed is refused above 1e4.
  Later, with the pivots found in float and after a spin-up, `stretch = 5.5` at Re_tau 180 (4e5) kept u in the first cell within 0.07 of what halving dt does, and `stretch = 7` was a hundred times
  off. So the limit may now be stricter than it need be. I did not find which rounding does the harm.
- **The pressure's longest waves.** Rounding u leaves a random flux through each cross-section, and the pressure that removes it goes as 1 / (k dt). In a box 514 long and
  0.8 wide, p differs by 0.016 to 0.033 of what halving dt does, while the velocity differs by 0.0003.
- A tiny disturbance on top of finite eddies is lost, as in any float code.

[precision.md](../docs/accuracy/precision.md) has the present figures. The solve, the ghosts, the saves and the statistics have entries of their own:
[float-solve.md](float-solve.md), [ghost-coding.md](ghost-coding.md), [split-saves.md](split-saves.md) and [statistics-in-float.md](statistics-in-float.md).

## Figures that left the manual

These are of 0.2.0. The next table compares 18 mixed runs on two pencils with 26 double
ones, by `step_error.py --direct`. Each set covers 11,000 time units, in the small box at Re_tau 550 of
[the step's error](../docs/accuracy/step-error.md#method).

| Mixed less double, per cent | First cell | y+ = 15 | y+ = 100 | Centre |
| --- | --- | --- | --- | --- |
| Mean u | -0.1 ± 0.3 | -0.1 ± 0.2 | -0.2 ± 0.1 | +0.3 ± 0.1 |
| rms u | +0.2 ± 0.4 | +0.3 ± 0.4 | +0.1 ± 0.2 | -0.5 ± 0.8 |
| rms v | -0.7 ± 0.6 | -0.2 ± 0.4 | +0.1 ± 0.2 | -0.6 ± 1.1 |
| rms dv/dx | -1.0 ± 1.2 | -0.5 ± 0.6 | -0.3 ± 0.3 | +0.4 ± 1.2 |

Moments and spectra are summed in double. The products in budgets and quadrants are formed from the fluctuations in
float, and are added in double every eight lines.

From one field at Re_tau 1000, on 96 x 384 x 90 cells, 100 steps in mixed and in double differ by:

| Result | Largest difference, over the largest value |
| --- | --- |
| Mean, stresses, vorticity, spectra | 1e-6 |
| Planes and probes | 5e-7; for p, 6e-6 |
| Budgets, over the largest term in each cell | 4e-5 |
| Other moments, and correlations | 5e-6 |
| Quadrants and probability densities | 1e-3, since a few values fall in the next bin |

To bound the divergence, cells more than four times as long as they are wide get finer
halos. Grids under 4 million cells, canopies and convection get the finest, which keeps two layouts within their
tolerance.
