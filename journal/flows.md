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
