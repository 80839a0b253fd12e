# Dead ends in the ground, and the measure of the seepage

## The problem

A smooth hill took 28 times a flat wall's steps, and a sinusoid at Re_tau 550 took 26. The limit held the worst solid point to 0.7% of the friction velocity, and sat at its
cap of 16. That point was always a v just under a slope. A maximum also tightens as the box grows.

## What the limit protected

My first plan was to change only the measure, since the leaking points are few and the mean drag hardly feels them. Twins showed that to be wrong. Each took the run's
steps in four parts, with the limit off, on 32 x 32 x 16 or 32 cells, or for `rough` on the manual's minimal channel. Errors are in per cent, and the last two are parts of the peak rms.

| Ground | Dead ends | dt | Worst v in the ground, % of u_tau | Drag | rms velocity | rms gradient near the ground |
| --- | --- | --- | --- | --- | --- | --- |
| A hill along x | Open | 0.0155 | 18 | +0.35 | 0.58 | 1.3 |
| | Closed | 0.0183 | 2.3 | +0.09 | 0.09 | 0.13 |
| Riblets | Open | 0.041 | 16 | +0.39 | 1.6 | 6.2 |
| | Closed | 0.042 | 6.1 | +0.03 | 0.16 | 0.8 |
| Bumps | Open | 0.0129 | 6.8 | +0.19 | 0.18 | 0.9 |
| | Closed | 0.0224 | 2.7 | -0.04 | 0.14 | 0.4 |
| `rough` | Open | 0.0011 | 4.7 | +0.05 | 0.21 | 0.58 |
| | Closed | 0.0010 | 1.5 | 0.00 | 0.21 | 0.17 |

In the troughs of `rough`, where the flow is slow, the open dead ends put a plane's own rms 3 to 6% out, and the closed ones 0.3%. So the limit did protect something, and it
arises in the dead ends. A slope crosses several flat cells in y for one in x, which leaves cells with one open face. Only the pressure can stop the flow there. The projection
takes the ground for fluid, and finds about (dy / dx)² of that pressure in a step.

## The cure

**That face is made solid,** and so on along any corridor. Continuity already gave it no flow, so the solution for a vanishing step is the same. Its fluid counts with the plane's open points,
as that beside a block does, and `fluid/share` is unchanged. A stored job has no `closes_dead_ends`, and keeps its ground bit for bit, since [an upgrade once changed it](bugs/upgrade-changes-the-ground-under-a-saved-job.md).

**The limit is on the root of mean(s⁴) / mean(s²),** by volume. A plain rms would let a thick floor hide a lone wall. This one is sqrt(3) times the rms of Gaussian noise in any box, and 0.7 of
the worst point of the lone wall. 0.55% was enough for turbulence, but let 1.3% through that wall after a jump of the drive, where a test asks for 1%. So it is 0.4%.

**The core crosses at most 0.4 of a cell.** The old limit had hidden this. On a grid at rest the stages damp the core's small eddies, while the dissipation against which that is set lies at the wall.
`rough` had -2.1% in the core's gradients at 0.46 of a cell, and -0.9% at 0.34. A flat channel with `frame_velocity = 0` has -2.3% from the same cause, which [has a tighter limit](steps-in-wakes.md#that-was-taken-back) now.

## The result

Each has one or two twins, of about 100 viscous units or fewer. Planes whose rms is under 3% of the peak are left out, since they are nearly all ground. The first two were used for tuning.

| Ground | Steps over a flat wall's | What binds | Drag | rms velocity | rms gradient | `plan`'s step over the run's |
| --- | --- | --- | --- | --- | --- | --- |
| A lone hill | 4 to 6.5, as its flow develops | The walls' and the energy's errors | 0.00 | -0.18 | -0.6 | 0.9 to 1.4 |
| `rough` | 3.1 | The core's crossing | | | | 0.93 |
| Random terrain | 5.1 | Likewise | 0.01 | -0.17 | -0.9 | 0.92 |
| Waves along x | 5.2 | Likewise | 0.03 | -0.46 | -1.2 | 0.77 |
| Small riblets | 1.4 | The shear | 0.00 | -0.41 | -1.6 | |
| A sinusoid at Re_tau 550, at time 9 | 8, and 13 at time 3 | The walls' error | 0.01 | -0.04 | 0.1 | 1.5, and 2.3 |

The last misses the aim of 6, with an error that is far under the bounds. The limit on the walls' error takes the crests for a wall, and sums the pressure in the ground too. It stays, since the flat wall
beside a lone hill needs it. The coarse hill and bumps of the first table are still held by the seepage, at steps of 0.012 and 0.010.

Other grounds, which had no part in the tuning, each had one or two twins of four parts. Errors are the worst over the second half of that age.

| Ground | Age | Worst seepage, % of u_tau | Drag | rms velocity | rms gradient |
| --- | --- | --- | --- | --- | --- |
| Cubes | 6 | 0.9 | -0.01 | -0.2 | -0.7 |
| A lone block on a floor of small blocks | 5 | 0.8 | 0.00 | -0.1 | -0.2 |
| Riblets | 3 | 1.1 | 0.02 | 0.3 | 0.3 |
| The same in a stored job, with its dead ends | 3 | 1.0 | 0.06 | 0.85 | 0.9 |
| And with 0.5.0 itself | 3 | 0.75 | 0.06 | 0.80 | 0.8 |

A branch from a field of 0.5.0 closes the dead ends. Over bumps its first drag was within 0.5% of the parent's last, and `fluid/share` was the same.

## What lost

| Option | Outcome |
| --- | --- |
| A tenth of the seepage of p itself | The worst point stays, since the seepage of p's change makes it. Bumps then need a shorter step |
| Closing every cell that has a roof | The Stokes sinusoid's equivalent wall moves from 2.49 to 2.66, where 2.334 is right |
| No limit, once the dead ends are closed | Riblets once grew to 22% in a few points, for a time unit, and a lone wall lets 2% through |
| Long stages over ground | Not tried. Their guess takes the pressure to travel, and the ground's stands still |

## The walls' limit at a high Reynolds number

From Re_tau 550 up, the limit on the walls' error set every step over waves, at a third to a half of what any other allowed. It measures against the largest shear of the planes' means.
Ground spreads its shear over many planes, so that was under half of the stress over the viscosity, and the limit goes as its power of 1.5 or more. An open channel now takes the larger of the two.
A lone hill adds little to the stress, so its flat wall keeps most of the limit. A closed channel's smooth wall shows its own shear, and is left as it was.

That alone broke the bound, since the limit had also protected the core. Over bumps at Re_tau 670 the core then crossed 0.31 of a cell, and its rms dw/dx was -2.1% and still growing.
So the crossing of 0.4 falls to 0.25 between Re_tau 280 and 500, much as [the energy's limit does](steps-in-wakes.md#a-grid-that-lags) over a flat wall. These twins had new seeds or new ground, in open channels of 0.3 to 0.6 million cells.
Errors are in per cent, in the second quarter of each twin's life, which ends at an age of 80 to 160 viscous units. The mean u is set against its peak.

| Ground | Re_tau | dt before | After | Drag | Mean or rms velocity | rms gradient | `plan`'s step over the run's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Waves along x | 700 | 0.0018 | 0.0038 | 0.00 | -0.1 | -0.4 | 0.96 |
| Bumps | 670 | 0.0022 | 0.0034 | -0.03 | -0.4 | -1.1 | 0.94 |
| Waves | 1260 | 0.00084 | 0.0023 | 0.00 | -0.2 | -0.8 | 0.95 |
| Bumps, with a crossing of 0.33 | 450 | | 0.0059 | -0.01 | -0.2 | -1.1 | 1.02 |
| Gentle waves | 650 | | 0.0038 | 0.00 | -0.1 | -1.0 | 0.95 |
| A lone cube | 800 | | 0.0021 | 0.01 | 0.0 | -0.2 | 1.75 |

The steps before are of another seed, over about the same span. The core's error levels off at -1.2 or less. Later the twins part, with errors of either sign up to 9%. Two fresh twins of the cube had -0.15 in that span.
A flat channel takes about 0.021 at Re_tau 550, so these take about six times its steps. No smooth, lone hill was twinned, since `step_error` reads no maps.
