# A step that the wall-normal grid does not limit

## The problem

0.1.0's step followed the worst burst of v near a wall, so refining y shortened it. Its rule had five limits, and
none for accuracy.

## The excess and the band share one solve

Advection by the excess of v is rare, so I wanted it as a separate, sparse solve after the band's, whose pivots are
tabulated. The largest amplification of a step, for a CFL number c in y and a viscous number d, says no:

| d | Joint, any c up to 30 | Band first, c = 3 and 8 | Excess first, c = 3 and 8 |
| --- | --- | --- | --- |
| 3 | 1.00 | 1.00, 1.08 | 1.00, 1.00 |
| 10 | 1.00 | 1.54, 3.25 | 1.00, 1.39 |
| 100 | 1.00 | 3.23, 5.48 | 1.72, 2.43 |

Cells of a quarter of a wall unit have d = 9 and c = 6. So the solve is joint. Eight lines at a time use the tabulated
pivots until they meet an excess, and their own from there on, with the same bits either way.

## Each part's own gain

Mean dt over 6 time units from one field at Re_tau 550, on 96 x 256 x 64 with `stretch` 2.2. So small a box has mild
bursts, and large ones gain more ([performance](../docs/performance.md)).

| Each row adds to the one above | dt |
| --- | --- |
| All explicit, pointwise relaxation, CFL 2.3, frame 0.8 | 0.0205 |
| The excess is implicit | 0.0222 |
| Relaxation along lines | 0.0222 |
| Frame 0.72 | 0.0243 |
| CFL 2.6 in the worst cell | 0.0247 |
| The limit for accuracy | 0.0200 |

Lines matter only near the limit of stability, in strong bursts. At Re_tau 1000 on 192 x 512 x 180, with a fixed step of
0.014, which is a CFL number of 2.3 to 3.1, dt max|div| over 4 time units was:

| Planes are joined where dy is under this multiple of (2/dx² + 2/dz²)^-1/2 | Mean | Largest |
| --- | --- | --- |
| None | 1.34 | 10.1 |
| 0.7 | 0.56 | 3.7 |
| **1** | **0.288** | **1.13** |
| All | 0.288 | 1.13 |

So whole lines are not needed, which is what lets the core of the channel stay in the cache. In the same test an explicit
CFL number in y of 0.5 did as well as 1, and 1.4 blew up. Relaxing by 2.2 or 3 in place of 1.5 was no steadier.

Lines still cost dearly where every cell is flat. On 384 x 192 x 180 at Re_tau 180, the whole height was one system, and a step on one core
took 488 ms against 0.1.0's 299. So they are now used only after a step whose dt max|div| passed 0.1, which gives 315 ms there. Large boxes at
high Reynolds numbers mostly stay above that, and keep them.

## The frame

The change in rms dv/dx, in per cent, after 2.4 time units at Re_tau 550, for a step of 0.55 viscous units against one a
quarter as long:

| Frame | Below y+ = 5 | y+ 10 to 30 | Above y+ = 150 |
| --- | --- | --- | --- |
| 0.55 | -0.04 | -0.21 | -3.64 |
| 0.62 | +0.12 | -0.04 | -2.26 |
| 0.7 | +0.30 | +0.08 | -1.11 |
| 0.8 | +0.48 | +0.19 | -0.35 |

There are two errors. One solve a step feeds small scales at the wall (`rk3` has -0.06 there). And any three-stage scheme
damps small scales that the core carries through the grid (`rk3` has -1.26 at 0.7). The first builds up over a long run, by
about seven times in earlier trials, and the second is near its final size within this test. 0.72 seemed to balance them, and lowers the
CFL number at the wall by a tenth. Relaxing by 2.2 lowered the wall's error to 0.27, and a mean-flow share of 0.55 to 0.25,
but with both 3 of 179 random cases then grew noise, all laminar and limited by viscosity. So at first those constants stayed.

## The rule

One CFL number cannot serve. Smooth flows are stable up to 1.49, and the gain wanted in a large box needs about 2.5 in its worst
cell. 0.1.0 told the two apart by peak speed over peak strain, over the whole box, so a spot beside a smooth region fooled it. A mean
over patches would be better, but would make dt depend on the layout. The mean plus two standard deviations of each plane does not.
It is the peak of a smooth flow, and far below that of a turbulent one.

The limit for accuracy is on dt times the mean shear, which needs no Reynolds number. It also replaces 0.1.0's limit for long cells,
which was a fit to the same effect in laminar flows.

## Taking a step again

A blow-up in a run of weeks must not be final. Going back to a save would need rows and saves to be held until later steps had proved
them sound, and the leader to remember the caution. But the deep exchange leaves a step's input whole, and its peaks reach every rank
during the solve, before anything is overwritten. So a step is checked and dropped in memory. The next step's size depends only on the
accepted step, so there is no state to save. `rk3` keeps a third velocity for this, and checks its first two stages.

## Showing the error

A direct test, the default against half its step, would have needed about 90 core-hours for the smallest box alone: rms dv/dx at the
wall has a standard error of 6% after 650 time units. So the ensembles use steps on both sides of the default, and a longer one where it
is stable, and scale the difference. At Re_tau 180 the steps were 1.07 and 0.54 viscous units, and at 550 they were 0.73 and 0.36. The errors at 0.55, in per cent, scaled as the
cube of the step, with frame 0.72 and a mean-flow share of 3/8 (074b097):

| Box | Time units, both steps | Friction velocity | Worst rms velocity | rms dv/dx at the wall | Worst gradient in the core |
| --- | --- | --- | --- | --- | --- |
| Re_tau 180, small | 45,500 | +0.01 ± 0.01 | +0.19 ± 0.07 | +0.60 ± 0.12 | -0.76 ± 0.04 |
| Re_tau 180, large | 21,200 | +0.03 ± 0.01 | +0.24 ± 0.06 | +0.58 ± 0.10 | -0.64 ± 0.04 |
| Re_tau 550, small | 77,500 | +0.07 ± 0.04 | +0.73 ± 0.21 | **+2.95 ± 0.36** | **-3.91 ± 0.31** |
| Re_tau 550, large | 8,400 | -0.01 ± 0.07 | +0.72 ± 0.24 | **+2.04 ± 0.34** | -1.49 ± 0.43 |

The aim was 2% for gradients, so that missed. The narrow box is not special in its physics, as had been feared. It has the shortest cells,
and both errors follow the CFL number of the mean flow through the grid: 0.57, 0.82 and 1.07 at the wall in these boxes. Its centreline is
also faster. A limit on that number would have cost the main case a quarter of its step.

So I went back to the short test, where I had stopped too soon. It was the stronger relaxation that grew noise, and not the mean-flow term:

| Change in rms dv/dx, % | Below y+ = 5 | Above y+ = 150 |
| --- | --- | --- |
| Frame 0.72, share 3/8 | +0.31 | -0.86 |
| Frame 0.72, share 0.6, 0.8, 1, 1.3 | +0.19, +0.08, -0.03, -0.20 | -0.84 to -0.80 |
| Frame 0.77, share 3/8 | +0.39 | -0.49 |
| **Frame 0.77, share 3/4** | **-0.09** | **-0.47** |

The wall's error is the divergence being swept along at the wall's speed, and the term that slows it can cancel it. That frees the frame to
serve the core. 0.1.0 had found 3/4 less stable on long cells, but the limit on shear now covers those: 78 of 78 random laminar cases were
sound, and near the limit of stability the divergence is only a tenth larger. The faster frame costs 6% of the step on grids where the planes'
limit binds.

**That was wrong.** The ensemble of the narrow box was run again with those constants (a32f8b6, 36,800 time units). The core improved as promised, from
-3.9% to -3.0%. But the wall got worse: rms dv/dx went from +2.95% to +5.5 ± 0.5%, and du/dx in the first cell from +1.3% to +4.3%. My short test had
used one field on a tanh grid, and an average below y+ = 5. I repeated it on the ensemble's own grid, from two fields, at frame 0.77. This is the change in
rms du/dx in the first cell, in per cent, over the first time unit, for a step of about 0.73 viscous units:

| Share | 0.2 | **3/8** | 0.55 | 3/4 |
| --- | --- | --- | --- | --- |
| One field | +1.20 | +1.68 | +2.39 | +3.48 |
| The other | +0.15 | +0.72 | +1.78 | +3.80 |

So the share is 3/8 again. 0.2 is better still here, but no scan has tried its stability. I do not know why the tanh grid gave the opposite sign.

With no trick left, the bound of 2% costs time. Both errors go as the cube of the step:

| Option | Narrow box: wall, core | The main case's step |
| --- | --- | --- |
| Keep 0.55 viscous units, and state the miss | +3.0%, -3.0% | 0.0104 |
| Add a limit of 0.95 on the walls' CFL number | About +1.9%, -1.7%; but the large box stays above 2% | 0.0081 |
| **0.45 viscous units** | **+1.6%, -1.6%** | **0.0085** |

The figure that matters is speed at equal accuracy, so the step is 18% shorter than the one with which the separate machines were timed.
At Re_tau 180, with longer cells, that is more caution than is needed. A limit that knows dx could give it back.

## The case that the scan called sound

Of 600 random cases, one was flagged: number 437, with 235 cells in y at `stretch = 4.25`. Reading its line showed something worse than the
flag. `rk3` had run away to an energy of 10,000 with a step of nearly zero, and the scan had called that sound, because it looked for a
collapse only where the energy stayed small. The scan now flags any step under a tenth of the truth's.

I suspected `rk3`'s new extrapolation of the pressure. But both schemes showed the same growth, doubling at each step from step 10, at a CFL
number of 1.9. They share the implicit advection, and the start's rolls cross many of those thin cells in a step. `rk3-one-solve` saw the
noise in its divergence, and had shortened the step by the time the residual reached 5% of the dissipation. `rk3` ignored its divergence, and reached 70%.
It now obeys the same limit, and peaks at 4%. In five other cases its dt max|div| stayed under 0.12, so the limit costs it nothing there.

## Figures that left the manual

These are the plain step's errors, in per cent. dx and the step are in wall units.

Each figure is the distance from the limit of small steps. The runs were made with 0.2.0 or an earlier build, and are
scaled to the longest plain step.

| Box | dx | Step | Time averaged | Friction velocity | Worst mean or rms velocity | rms dv/dx at the wall | Worst gradient in the core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `coarse180` | 16 | 0.70 | 21,600 | +0.09 ± 0.07 | +0.6 ± 0.5 | +1.3 ± 0.8 | -0.9 ± 0.3 |
| `small180` | 11.1 | 0.64 | 7,700 | +0.01 ± 0.06 | -0.7 ± 0.4 | 0.0 ± 0.7 | -1.2 ± 0.2 |
| `large180` | 11.8 | 0.68 | 5,800 | +0.03 ± 0.04 | +0.7 ± 0.2 | +1.9 ± 0.4 | -1.1 ± 0.1 |
| `small550` | 7.4 | 0.45 | 9,400 | -0.02 ± 0.06 | -0.5 ± 0.4 | +1.9 ± 0.8 | -1.5 ± 0.4 |
| `fine550` | 6.5 | 0.39 | 42,600 | +0.03 ± 0.03 | +0.3 ± 0.1 | +1.5 ± 0.3 | -1.2 ± 0.2 |

The error in the gradients follows the cells that the mean flow crosses in a step. That number is held to 0.85, so below
dx of about 7.5 the step shrinks with the cells, and the error falls. In pairs of short runs from one field at Re_tau 550,
the error in the core at dx of 6.5, 4.4 and 2.9 is 0.75, 0.25 and 0.1 times that at 7.2, and that at the wall falls as fast.

The plain step's error goes as the cube of the step. So its ensembles took up to 1.8 times the step, and half of that, and
`--step` scaled their difference back. `coarse180` ran in double precision, and the others in mixed. None blew up; the longest lasted 5,160 time units at Re_tau 180, and 1,726 at 550.
