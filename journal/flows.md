# Other walls, forces and scalars in the fused step

The aim was to add open channels, moving walls, body forces and scalars without changing a bit of the
plain channel or slowing it, and to hold a scalar to 30% of a step and 25 bytes a point. Each term went
into `reference_step.cpp` and the kernels together. Twenty random mixtures of them agree within 1e-12.

## Where the terms go

Forces are a kernel of their own that runs on a plane just after its momentum, while the sheet is in
the cache. A template flag in the momentum loop was the other choice. It was not built: that loop has
five variants already. A scalar has sheets of one slot, and moves through a tile in step with the velocity.
Their implicit systems share one range of planes, the union of all the bands.

The machine was too busy for wall times (the plain step varied from 30 to 46 ns a point), so these are
shares of one `perf` profile, over the plain part of the same run, on 96 x 256 x 90 cells.

| Added to a step | At first | With the loops inlined |
| --- | --- | --- |
| A scalar at Pr 0.71 | 32% | 26% |
| Its buoyancy, with the sum of its work | 5% | 4% |
| Rotation | 70% | 12% |
| A canopy over a twentieth of the height | | 3% |

I had trusted `HWY_FLATTEN` to inline a lambda that is called three times. It did not, and the component
became a run-time value. A scalar adds 21.9 bytes a point to the peak memory on 96 x 512 x 90, and a
quarter to the bytes sent. The plain channel's hash is the same before and after, for both schemes, on one
rank and on four.

## Conserving a scalar with divergent stages

| Option | Verdict |
| --- | --- |
| Flux form in every stage | Conserves, but does not keep a constant. With 300 K as the zero, 300 div(u) swamps the signal. Rejected on paper |
| Advective form, and each plane gives back its mean of s div(u), as momentum does | Buoyancy gives the stages a mean v, and the plane's mean s times dv/dy then feeds back through the force. That system is ill posed, with a rate that grows as the cells thin. Rejected on paper |
| Advective form; each plane gives back what its fluctuations made, and the rest is spread over all planes | Chosen. The mean drifts by under 1e-15 in 40 steps, with an excess and buoyancy |

The implicit excess is in flux form for a scalar. It acts on differences between stages, so it keeps
constants too. The momentum's advective form of it does not conserve.

## The hydrostatic pressure

I left the planes' mean forces in, for the extrapolated pressure to balance. That needs no more state, and
p is the true pressure. But a test with the scalar's zero at 273 differed from one at 0 by 3e-5. The two
trials for the first pressure converge only geometrically in the band. Starting them from the hydrostatic
pressure brought the difference under 1e-9.

## What the scan of laminar flows found

`step_scan FIRST END flows` draws nine kinds of flow. It found two faults, and neither was in a new term.

1. **A mean flow along z.** With rotation about y, 2 of the first 12 rotating cases grew with one solve
   a step, from 1e-17 to 1e-3. The term in mean u times div(u) had no twin for w, since the plain channel has
   no mean w. With the twin both are sound. It is a pass of its own, for cases with such a flow.
2. **A weight W made for too long a step.** `rk3` grew by 5% a step in a flow that rotation had turned, whose
   step was 34 times below the longest. I first blamed the estimate of the longest step, and added the turned
   flow to it, which cured that case. Then a dense canopy grew by 1.3% a step, at a ratio of 14. The common cause
   is that the projection divides the pressure's error by W. If W is small over a depth like the cells' width, it
   overshoots, and the extrapolation amplifies that. W is now made for at most a third of the step that
   viscosity in x and z allows. That alone cures both cases, so the estimate went again. The plain channel is left
   as it was; a laminar one at Re_tau 200, with its step far below the longest, did not grow.

After both cures, and with the mean flow's share at 3/4, seeds 90 to 449 are all sound. Two canopy cases had
been flagged only because `cfl` did not scale the drag's limit, so that the "truth" took the same step.

## Turbulent checks

`docs/validation-flows.md` has the figures. The stratified channel's velocity settles in 100 time units, but its
Nusselt number needs 400: in windows of 50 it read 11.2, 10.2, 9.4, 8.8, 8.7, 8.3, 8.4, 8.0, and then 7.7 to 8.0.
The verdict, which looks at the friction, called a run converged while that number was still falling.
I set the Couette case's wall Reynolds number of 1500 from memory. Lee and Moser's files, found later, confirm it.

The second round ran about fifty cases at a3991cb, in mixed precision, each on 8 virtual cores for at most 17 minutes. The finest began from a
settled field of a coarser grid. Errors of pooled runs are the scatter of their seeds, or the runs' own bars where those are larger.

**Finding references.** Searching for a paper's subject found nothing. Searching for its file names, or for a constant such as 92.913, found copies
in the repositories of people who had used the data. That gave Lee and Moser's profiles, Kristoffersen and Andersson's, and Quadrio and Ricco's table. It gave
nothing for the open channel, or for the shift of the log law over a canopy. Reichardt's oil run was a false lead: it is 19% of the wall's speed from both simulations.

**The stratified Nusselt number.** I had guessed at the Prandtl number, but the authors' notebook says 0.71. The earlier 7.87 was averaged from t = 350,
while still falling; from 600 it is 7.71. On 64 x 96 x 56 cells it is 7.90. Tripling only ny gives 7.72 +- 0.06, and
doubling only nx and nz gives 7.80 +- 0.04, so both matter. The four finest runs gave 7.61, 7.59, 7.48 and 7.38, which scatter more than eight blocks within one run
suggest (0.03). The box works against the grid, so the 2.5% of the finest grid is partly luck: about 5% would be left in a large box. The finest cells in a large box were not run.

**Oscillating walls.** I expected the streaks, which the wall tilts, to need a finer dx. That gives back under 2% of the friction, of the 7% that is missing.

| Box | Cells | Time averaged | 1000 C_f at amplitude 12 and period 100 |
| --- | --- | --- | --- |
| 2 pi by 2 pi / 3 | 112 x 128 x 80 | 3,170 | 4.77 +- 0.02 |
| The same | 224 x 128 x 80 | 1,690 | 4.85 +- 0.04 |
| The same | 168 x 192 x 120 | 1,500 | 4.84 +- 0.04 |
| 2 pi by 4 pi / 3 | 168 x 192 x 240 | 270 | 4.90 +- 0.05, and 7.79 +- 0.03 at rest |
| 4 pi by 4 pi / 3 | 224 x 128 x 160 | 1,260 | 4.97 +- 0.02, and 7.73 +- 0.02 at rest |
| Quadrio and Ricco's, 21 by 4.2 | | | 5.33, and 7.93 at rest |

The box is worth 4% between the first row and the fifth, so theirs is the next thing to try. Their own check with twice the points in y lowered the friction of
a stronger oscillation from 4.40 to 4.33. The walls' power agrees to 0.6%, so the forcing is the same.

**Rotation.** The slope was never the trouble: the published one is 0.957 too. The friction is. The unstable wall's Re_tau is 226, 212 and 204 on the three grids,
and the stable wall's 131, 126 and 125. I had sized the shipped grid as for a plain channel, and it is too coarse for that wall.

## The two misses, explained

Both looked like bugs in the new terms, and neither was. These runs are at af2901d, in mixed precision.

**Oscillating walls: the box, and then the grid.** In the reference's box of 21 by 4.2, with the same cells as before, the drag reduction is 33.5 +- 0.5% where it had been 35.7.
The friction at rest hardly moved, and that of the oscillating flow rose by 4%. Quadrio and Ricco say that they chose the length because the structures grow longer under drag reduction.

| 1000 C_f | At rest | 4.5, 100 | 12, 100 | 12, 200 |
| --- | --- | --- | --- | --- |
| 12.6 long, 224 x 128 x 160 (a3991cb) | 7.73 | 6.34 | 4.97 | 5.54 |
| 21 long, 384 x 128 x 160 | 7.76 | 6.39 | 5.16 | 5.59 |
| 21 long, 576 x 192 x 240, regridded from that | 7.89 | | 5.27 | |
| Reference | 7.93 | 6.55 | 5.33 | 5.77 |

The earlier refinement had misled, because it halved the box to pay for the cells, and the two errors pulled against each other. The flow at 12 and 100 wanders: means over
75 time units range from 5.07 to 5.27, and those of the finer run fell from 5.39 to 5.13. So the errors from eight blocks may be too small.

I had also suspected the wall's phase within the stages, and the definition of the figure. The walls' power is within 0.5% of the reference's in every row, and their
definition is ours: C_f on the bulk velocity, at a fixed flow rate, with no spanwise pressure gradient. I did not halve the step. It is 0.29 viscous units, or 350 to a period.
Of the later papers, only mean profiles could be had. A profile in the flow's own wall units gives C_f, since its integral up to Re_tau is `re_bulk`: 5.09 for Yao and others, and 4.75 for Touber and
Leschziner. Those are read from figures, and an error of 1% in the velocity is 2% in C_f.

The shipped case had a short box, and a flow rate that matched no paper. It is now the reference's case 15. `plan` had promised it 16,000 steps where it takes 35,000, because
the estimate left out the Stokes layer's shear.

**Rotation: dz alone.** I doubled each direction in turn from 128 x 86 x 128, and halved the step. Only z moved Re_tau: 184.9, 169.3, 167.7 and 167.2 with 128, 256, 384 and 512 cells.
Refining all three together had hidden that, and had made convergence look far more costly than it is. The shipped grid has twice its former cells in z, and no more in x or y.

The reference's file has 128 heights, which match `stretch = 1.5`. I guessed 128 cells in x and z too, and a fixed frame, without having the paper. That gave 186.2 against 190. The rest was our flow rate:
the profile is in units of a nominal Re_tau of 194, so its `re_bulk` is 2,958 and not 2,900. With that, Re_tau is 189.3. So the published friction is what second-order differences give at dz = 9.
That it matches on both walls is good evidence for the guess, but no proof. Brethouwer's spectral runs (2017) would settle the limit, and I could get only their abstract.

`plan` had accepted dz up to 8 for any flow. Against 384 cells in z, 144 (dz = 8.1) raise the wall stress by 1%, 9%, 16% and 6% at rotation numbers of 0.02, 0.1, 0.25 and 1.2. The last pair was still
slowing, in step with each other. The limit is now 4 where twice the rotation is above 0.003 in wall units, which lies between the first two. I took wall units because the cells fail near the wall, but
only one Reynolds number was run.

**The stratified Nusselt number is not the step's.** With half the step on 64 x 96 x 56 cells it is 7.87 +- 0.02 over 2,600 time units, against 7.90 +- 0.03. That miss stays open.

**It is not the definitions', and it arises at the centre.** The reference's notebook sets gravity to Ri_tau over the walls' difference in density, and its profile has a bulk
velocity of 18.824. That gives the shipped buoyancy of 0.0677. Its wall gradients give 7.32 and 7.31, on the whole height and the whole difference, as millrace's number is
defined. Its density and conductivity vary by 1% and 0.5%, oddly about the centre, which cancels to first order. Its cells there are 4.4 wall units high, and the shipped ones 8.2.
So I ran its 300 cells in y, and got 7.63 +- 0.04. Of the 4.1% that is then missing from the resistance to heat, 3.7% is within 0.2 of the centre. Conduction carries 31% of the flux
at the centre in the reference, 27% in that run, and 26% on 64 x 96 x 56 cells. An error in the scalar's terms, or in the wall's, would show in the other layers too. What
carries the rest across the centre is internal waves and their breaking, which depend on the box and on dx and dz. The reference's files give neither, and I could not tell them apart.

**The finer run does not close it, and CaNS misses it too.** The lead said that the finest cells in a large box would tell. I ran 320 x 300 x 280 cells in a box of 2 pi by pi
(dx+ 7.8, dz+ 4.4, and the reference's cells in y) at 689df3fb, in mixed precision. To save the 600 time units of settling, and to favour the reference, it began from a settled coarse field whose mean
temperature I had replaced by the reference's own, which has 7.32. It left that at once: in windows of 50 it read 7.47, 7.54, 7.68, 7.67 and 7.73. Five busy cores gave no more than those
250 time units in 70 minutes, so 7.7 may still be low. It is where the earlier runs pointed. I had hoped that it would stay.

A run of millrace cannot tell a fault of millrace from a difference between the two cases, however fine it is. A second code can, and on the coarsest grid that costs a hundredth as much. I gave CaNS
(98df3db), which has the same differences but its own scalar, buoyancy, time scheme and pressure solve, the 64 x 96 x 56 cells of the shipped box, with the same faces.

| Both with the grid moving at the bulk velocity | Time averaged | Nusselt number | Conduction's share of the flux at the centre |
| --- | --- | --- | --- |
| CaNS, from a uniform scalar and a vortex pair, after t = 700 | 1,267 | 7.87 +- 0.03 | 26%, for both runs |
| CaNS, from that run at t = 1,019, with another CFL number | 1,076 | 7.87 +- 0.04 | |
| millrace, mixed, after t = 700 | 4,900 | 7.93 +- 0.02 | 26% in the earlier run, with the default frame |
| The reference | | 7.32 | 31% |

Errors are from eight blocks. The codes differ by 0.7%, which is under two standard errors, and each is 8% from the reference on this grid. So it is no bug of millrace's. What is left unexplained is
the reference's case: its box, how long it settled, and its variable density. Its files have no turbulent heat flux, so I could not test whether its centre was steady. That its two walls agree shows nothing,
since they do by symmetry.

## Figures that left the manual

- `heated180` over 48 turnovers at a3991cb had a peak rms temperature of 2.286 and a peak flux of 0.681. A second seed of Patel's case on the finer grid, over 13 turnovers, had all five figures within 2.3%.
- `ekman500` at b1d9d00, in double, had u_tau / G = 0.0626 and a veer of 25.2 degrees. At af2901d they are 0.0622 and 25.6.
- Reichardt's Couette experiments of 1956 (`data/R1956001` in `atrettel/sheardata`): in air, at U_wall h / nu = 2950, his mean velocity differs from millrace's by 2.5% of the wall's speed (rms),
  and by 4.3% at worst.
- The stratified averages covered 6,800, 1,200 and 780 time units on the coarsest cells, 2,800 and 580 on the shipped ones, and 1,500 on the finest. The canopy's covered 159, 49 and 32 turnovers.

## Tables of the validation

[The manual](../docs/accuracy/validation-flows.md) names each reference, and gives the conclusions. Figures in bold miss it by over 3%.

### Couette flow

The finer run has cells 2/3 the size, in a box of 10 pi by 2.5 pi. The peaks have errors of
0.2 to 0.7%.

| | `couette93`, 72 turnovers | Finer, 91 turnovers | Reference |
| --- | --- | --- | --- |
| Re_tau | 93.1 ± 0.1 | 93.0 ± 0.1 | 92.9 |
| Mean velocity, at the worst height | -0.4% | -0.2% | |
| Peak rms u | +0.4% | -0.2% | 2.760 |
| Peak rms v | +0.3% | +0.8% | 1.137 |
| Peak rms w | +0.4% | +0.2% | 1.379 |

### Oscillating walls

Published simulations of amplitude 12 and period 100 differ among themselves by more than millrace differs from any one of them. The
repository `filippo-moroni/Incompact3d` has mean profiles read from the figures of two later ones. Integrated to this
flow rate, that of Yao and others (2019) gives 1000 C_f of 5.09, and that of Touber and Leschziner (2012) gives 4.75.
Above y+ = 5, the mean velocity of `oscillating200` is within 2.1% of Yao's.

### A heated channel

`heated180` is heated evenly from within, between two cold walls, at Pr 0.71. Its reference is
`Heated_Channel_Flow/heated_channel_dns_data.csv` in the repository `firemodels/exp`. That file's points look as if they
were read from figures, and they break the exact law of the sublayer by 6%.

| | `heated180`, 25 turnovers | Reference |
| --- | --- | --- |
| Peak rms temperature | +2.4% | 2.235 |
| Peak heat flux along y | +0.8% | 0.676 |
| Mean temperature above y+ = 5: the rms difference | 1.7% | |
| The same, at the worst height | **+3.5%** | |

### Stable stratification

`stratified395` has Re_tau 395.4 ± 0.4 against 395.5, and its mean velocity is within 0.7% at every height. The
reference's Nusselt number is 7.32, with no stated error, and the table gives millrace's. That number takes 600 time
units to settle, and each average covers 580 to 6,800 more.

| | The shipped box, pi by pi / 2 | Twice as long and wide | Four times |
| --- | --- | --- | --- |
| Cells twice the size | **7.90** ± 0.03 | **8.09** ± 0.03 | **8.14** ± 0.02 |
| The shipped cells | **7.71** ± 0.04 | **7.89** ± 0.06 | |
| Cells 2/3 the size | 7.50 ± 0.05 | | |
| Cells 4/5 the size, and the reference's 300 in y | | 7.7, over only 150 time units | |

The shipped case is 5.3% high, and refining brings that to 2.5%. That explains only part of the miss, since a larger box
adds 2 to 3% again. The time step is not the cause: halving it on the coarsest grid gives 7.87 ± 0.02. Without buoyancy,
at `re_bulk = 6900`, the shipped grid gives 12.23 ± 0.10 against the same authors' 12.10.

Another code misses it alike. On the coarsest grid in the shipped box, with the grid moving at the bulk velocity in both,
CaNS gives **7.87** ± 0.02 over 2,300 time units, and millrace **7.93** ± 0.02 over 4,900. So the rest lies between this
case and the reference's run, whose box and length its files do not give, and not in millrace's equations.

The miss arises in the stable layer at the centre. With the reference's 300 cells in y (`stretch = 1.52`), and the shipped
ones in x and z, 1,160 time units give **7.63** ± 0.04. This is each layer's fall in temperature for a unit of heat flux,
against the reference's:

| Distance from the wall | 0 to 0.08 | To 0.5 | To 0.8 | To the centre |
| --- | --- | --- | --- | --- |
| Share of the whole fall | 29% | 19% | 17% | 35% |
| Difference | +0.2% | -0.8% | -2.0% | **-11%** |

### Rotation

Slopes are straight lines fitted to the mean velocity from y = -0.6 to 0.2. The first table is of the reference's coarse grid.

| | millrace, 19 turnovers | Reference |
| --- | --- | --- |
| Re_tau | 189.3 ± 0.2 | 190.0 |
| Re_tau of the unstable wall | 232.4 | 234.2 |
| Re_tau of the stable wall | 132.7 | 131.7 |
| Slope, over 2 Ω | 0.969 | 0.957 |

**But that friction is not converged.** The wall stress falls by nearly a fifth as the cells get narrower in z, and nothing else
moves it. These runs are `rotating180`, at its `re_bulk` of 2,900, and their errors in Re_tau are 0.1 to 0.3.

| Cells | dz, in the wall units that `plan` prints | Re_tau | Unstable wall | Stable wall | Slope, over 2 Ω |
| --- | --- | --- | --- | --- | --- |
| 128 x 86 x 128 | 9.1 | 184.9 | 226.9 | 129.9 | 0.966 |
| The same, with half the step | 9.1 | 185.1 | 227.1 | 130.1 | 0.951 |
| 256 x 86 x 128 | 9.1 | 185.1 | 226.7 | 130.7 | 0.963 |
| 128 x 172 x 128 | 9.1 | 184.7 | 226.6 | 129.8 | 0.968 |
| 128 x 86 x 256 | 4.5 | 169.3 | 205.5 | 123.0 | 0.948 |
| 128 x 86 x 512 | 2.3 | 167.2 | 202.5 | 122.0 | 0.950 |
| 192 x 128 x 384, as shipped | 3.0 | 168.0 | 203.4 | 122.8 | 0.953 |
| 288 x 192 x 576 | 2.0 | 167.6 | 202.5 | 123.3 | 0.943 |

Re_tau converges to about 167, and the shipped grid's wall stress is within 2% of that limit. The shipped case covers 20
turnovers, the finest grid 5, and the others 12. No better-resolved published data were to hand.

### A canopy

| Height, over the canopy's | 0.17 | 0.33 | 0.5 | 0.67 | 0.83 | 1.2 | 1.5 | 2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Experiment | 0.226 | 0.311 | 0.403 | 0.520 | 0.731 | 1.238 | 1.511 | 1.849 |
| `drag = 2.36`, on 160 x 86 x 128 | **-15%** | **+4.7%** | **+9.8%** | **+10%** | +1.1% | **+3.2%** | -0.8% | **-4.8%** |
| `drag = 2.36`, on 240 x 128 x 192 | **-14%** | **+5.7%** | **+11%** | **+11%** | +1.4% | +2.5% | -1.4% | **-5.1%** |
| `drag = 3.37`, on 240 x 128 x 192 | **-31%** | **-14%** | **-6.4%** | -1.7% | **-5.2%** | **+6.7%** | **+4.4%** | +1.8% |

With `drag = 2.36`, the velocity at 3 to 5 canopy heights is 10.3 wall units below the smooth wall's log law, taken with
constants of 0.41 and 5.2 and displaced by 0.7 of the canopy's height. No published shift was to hand for comparison.
