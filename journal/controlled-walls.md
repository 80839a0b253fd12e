# Walls that slip or blow

## The problem

Slip, blowing and opposition control were impossible. A loop of one-step jobs took 1.8 s a step, and could not set v on a wall.
And `Wall::slips()` was `mirror > 0`, so a slip length over half a cell would have dropped that wall's stress without a word.

## One wall type

A wall now has a *grip* along x and along z, 1 / (1 + 2 b / dy). It is 1 without slip and 0 on a lid. The ghost, the stress, the band's diagonal and the budgets' slopes all follow from it.
The pressure solve has one W(y), which is that of the smaller length. The expected speeds, and so the frame and the start, allow for the slip velocity.

## v on the wall

The lower wall's v is plane 0, and is saved. The upper one's is a ghost plane. No kernel changed: each stage writes both over its result, before the implicit solve.

| Choice | Why |
| --- | --- |
| The upper wall's feedback is taken from continuity, after every step and every restore | It then needs no new array in a save, and has the same bits either way. An export does the same. It used to copy the lower wall there |
| The wall aims at what the last projected field gives, and goes there linearly through the stages | The stages then see the acceleration that their guessed pressure has. Setting it after the stages would have left all of a step's change as divergence in the thinnest cell. Neither that nor the next row's rival was tried |
| It goes only 1 / (1 + gain) of the way | A long wave on the wall moves the sensor's fluid by a part a, near 1, at once. Going all the way multiplies an error by -gain a in a step. This multiplies it by gain (1 - a) / (1 + gain). The price is a lag of one to two steps |
| Advection through such a wall is never implicit | Only inner faces are searched for an excess, so the result would have depended on which cells share a vector |
| In float, v beside it is not mended from continuity | That starts from the wall, which at the top is now the unknown |
| A start has v on its upper wall only if it has some on its lower | Continuity in a field that was never projected would blow its whole divergence out there |
| `wall_power` takes the pressure at the row's own time | In a wave, p and v are nearly in quadrature, so half a step's lag would be a large part of the power |

Transpiration shares the oscillation's sine and its phase, so a case has only one of them. Slip with either, and a scalar's flux with blowing, are refused:
the product of v and what varies along the wall would be a flux that no statistic counts.

## Measured

These are the shipped cases, on 128 x 96 x 96 cells in mixed precision, once each, from time 100 to 700.

| Walls | Re_tau | Drag reduction | Mean dt | `energy_residual` over the dissipation |
| --- | --- | --- | --- | --- |
| Plain | 176.2 ± 0.5 | | 0.062 | -0.03% |
| Opposition at y+ = 15 | 152.5 ± 0.3 | 25.1 ± 0.5% | 0.073 | -0.04% |
| The same, at `cfl = 1.3` | 153.1 ± 0.6 | 24.5 ± 0.7% | 0.028 | -0.004% |
| A wave of 0.1, downstream at 1.3 times the bulk velocity | 213.0 ± 0.5 | -46 ± 1% | 0.034 | -0.02% |
| Slip of 3.5 plain wall units, along x | 150.6 ± 0.7 | 26.9 ± 0.8% | 0.074 | -0.02% |

Under opposition, v is 0.18 plain friction velocities in the first cell, and least half way to the sensor. A plain channel kept every bit of its fields, rows and statistics, in both precisions.

So the lag does not show in the drag, though v on the wall is 3 to 7% stronger at the short step. A plain job of 100 steps took 3.46 to 3.95 s of processor time, against
3.43 to 3.94 before, in eight pairs on a busy machine. The means were 3.67 and 3.69.

On thin cells at Re_tau 550, 500 steps in float were stable with a slip of 0.1 along either axis alone, and with sensors at 15 and 33 wall units. The higher sensor raised the drag, and took an eighth of the plain step.

## Wrong guesses

The shipped wave was first one of 0.05 that ran upstream at twice the bulk velocity. Its step was 0.010, probably because the limit at the walls takes the wave's smooth pressure for a burst's. That is open.

The reference first differed by up to 5e-3 beside a wall that blows, but only where a wall had a table in time. It bends the ghost so that diffusion delivers the table's integral,
and then blew that bent value in. The solver blows in the table's own value. That pair is therefore not held to the reference.

## What a second look found

- **A wave passed for turbulence.** The verdict takes any v for eddies, unless obstacles may explain it. So a flow that had turned laminar under a wave was not called laminar. A wave now counts as an obstacle.
- A local average that is not by the wave's phases did not say that its stresses include the wave.
- `walls/power` of a wall that slides and blows had only the sliding's part. It is now absent, and the rows' `wall_power` has both.

These are random flips in jobs of 64 x 16 x 32 cells on two solvers, which shared one or two busy cores.

| Job | Flips | Caught | Got through |
| --- | --- | --- | --- |
| Opposition, a precursor and a turbine | 149 | 20 | 0 |
| Opposition and two fringes of `"mean"`, in mixed precision | 221 | 15 | 0 |
| A wave and a scalar | 281 | 42 | 1, in a buffer of the line spectra |
| The same, with a precursor and a turbine | 405 | 57 | 2, in the sweep's sheets |

That is near the rate of other jobs. One seed was tried again, and did not get through in 13 trials. So it is not known whether those two struck a kernel at work, or a gap that blowing has.

## Left out

- Budgets, quadrants and vorticity in the two cells beside a wall that blows. Their sums take v there for 0, so they are withheld.
- The long step at the walls, which has not been tried here.
- `plan` expects the friction of walls that do not blow.
