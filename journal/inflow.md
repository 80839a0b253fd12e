# Inflow: a fringe, and a precursor on the same pencils

## The problem

What leaves a periodic box comes back. A lone turbine in a box 30 diameters long slowed its own inflow by 5.6%, two thirds of a plume
was old plume after seven passes, and a fringe made of maps restored the mean wind but killed its turbulence.

Three sources of inflow were weighed by arithmetic, and only the first was built.

| Source | Against |
| --- | --- |
| A precursor on the same pencils | Twice the time and memory |
| Recycling from within the box | Ranks under the fringe receive 12 bytes a point, against 0.45. It adds no momentum, so a farm slows its own inflow |
| Recorded planes | 24 TB at 100 billion points, on which every save, pack and replay would depend |

The map `decay` came first. It is one more kind in `Forces`, and serves plumes in a periodic flow. A decaying scalar's mean is tied, so the
verdict watches it, and local averages no longer fit a rising level to it.

## The design

**Two whole integrators.** `FringeFlow` owns the flow and its precursor, and the sweep knows nothing of either. A step was split into
`begin_step`, `try_step` and `finish_step`, so that neither flow keeps a step until both accept it. The first trial of that split threw
`WrongBits` at once: the stages' tasks had been on the stack of a function that now returned before the correction.

**The blend is of the two predictions, before either is projected.** Other places were rejected on paper.

| Place | Against |
| --- | --- |
| Before the step | The measured field would be divergent, ghosts would need blending, and a dropped step would need undoing |
| Towards the projected precursor | Its far faces are ghosts, so the flow would wait for its halo, and equal it only to the step's error |
| A force from the step's start | Unstable once the share exceeds twice the cosine of a wave's turn in a step |
| With a projection of its own | A quarter of a step more |

Both predictions have their far faces, so the blend sends nothing. It adds its own divergence to the solver's source, its sums to the
surveys, and its bits to the checksums. With nothing in the box, the flow has the very bits of its precursor. The
exception is a fringe in z where the inflow has no cross flow, since only the box then takes the term for a mean w.

**The rate follows the inflow's fastest plane,** and not the case's expected speed. A laminar flow under a gradient is far faster than that
estimate, and a ramp that is over must leave no trace.

**The flow rate is held only along an axis that has a fringe.** There a mean pressure gradient is a jump in p within the fringe. The first
design held it along z too, but that would push a yawed farm's side force into the wind that approaches it.

**Statistics of whole planes are the inflow's.** Leaving a moving strip out of spectra and budgets cannot be done, and wall units should be
the undisturbed flow's. Other modules ask `ambient_of` for that case. The planes cannot show the box's own transient, so the average starts
after three passes. A given profile need not balance its stresses, so the verdict skips that test.

**A scalar with a value of its own is uniform in the precursor.** That wastes its sweep, but both flows then have the same scalars, and a
buoyant one cannot stir the inflow.

**`"mean"` takes its profile from the case,** and so has no state. A stored start must name the profile: the means of a parent would hold its wakes.
The laminar one is the steady state on the grid. The start's parabola differs by 0.5% on 12 cells, and the law of faint features found that.

## The fringe's pressure shortened the step

The blend is no term, and so was meant to ask nothing of the step. But its pressure enters p, stands still in the walls' frame, and so
races through the moving grid. The estimates of the step's error saw that. The first guess was that the pressure's extrapolation is barely damped
where the share nears 1. A fixed step of 0.05 was stable even on 8 cells, so the estimates were the only cause. They now leave the fringe's
cells out, in both flows, so that equal flows stay equal. A precursor's steps therefore differ slightly from a periodic job's.

A hedge and a plume at Re_tau 180, on 96 x 40 x 48 cells, once each:

| Inflow | Fringe | Late dt, with the fringe counted | Steps to time 20, without it |
| --- | --- | --- | --- |
| None | | 0.051 | 334 |
| Precursor | 24 cells, 1.5 h | 0.060 | 329 |
| Precursor | 8 cells | 0.023 | 379 |
| Mean | 24 cells | About 0.042 | 356 |
| Mean | 8 cells | 0.0063 | 435 |

What is left is probably the pressure just outside the fringe.

## Measured

This is `cases/farm180.toml`, from time 100 to 400, run once, while the fringe still counted in the step. The fringe ends at x = 0, and the first row is at 2.

| At the hubs' height | x = 0.03 | 0.4 | 1.2 | 9.9 |
| --- | --- | --- | --- | --- |
| Mean u over the span, as a part of the precursor's | 1.001 | 1.001 | 1.000 | 0.976 |
| The same in the turbines' lanes | 0.997 | 0.997 | 0.994 | 0.899 |
| rms u; the precursor has 0.1011 | 0.0999 | 0.0996 | 0.0999 | 0.1226 |

The precursor had Re_tau 177.5 ± 1.1, and the same farm without an inflow 205.6. They took 6,649 and 6,670 steps to time 200. One turbine of the first
row made 0.045 in the first half and 0.034 in the second, as a streak moved onto it. Its error bar showed that.

A turbulent plume's mean over the box was steady from time 20, where without a fringe it rose for ever. Just after the fringe it was 0.04 to 0.1% of its peak at x = 3.8.

`millrace bench` gave these processor times for a step of 192 x 128 x 96 cells in mixed precision, in ms. The four were taken in turn, three times, on one
core of a busy machine. The second column stands for the slowest rank of a large job, which lies wholly in the fringe.

| Plain | Precursor, with a fringe over the whole box | Over a sixth | Mean, over a sixth |
| --- | --- | --- | --- |
| 97.5, 98.0, 101.3 | 219, 210, 209 | 207, 208, 208 | 110, 104, 104 |

Of 120 random flips in a job with a precursor, 31 were caught, 88 were harmless, and one got through. Some 85 more, with `--attribute`, had none that did,
so its place is unknown.

## What a trial from the manual found

- **A scalar with a value of its own had the figures of its stand-in.** A case with `bottom_flux = 0.001` was told that its wall flux and Nusselt number were 0.
  Its statistics of whole planes are now withheld.
- **`profile = "turbulent"` was a parabola** up to a bulk Reynolds number of 4,000, since such a start goes through transition. At 2,800 the inflow had Re_tau 91.
  It is now Reichardt's wherever the start would turn turbulent.
- **A precursor that began from an exported field took the plume too,** and had no way to lose it, so the inflow was no longer clean. A scalar that only maps make uneven
  now starts anew in such a precursor. `conversion` says so, and also names a precursor that is left out.
- **A source in the fringe was undone without a word.** A map is now refused if its mean size outside is under half of that over the box.
  To refuse any value there would forbid a uniform source, and a Gaussian's tail. A decay in the fringe is harmless.

With nothing in the box, 30 fixed steps stayed within 2e-5 of a periodic job in double, and had its very bits under a gradient, a reversing ramp, a geostrophic wind with
stratification, Couette flow, a wave on the walls and a canopy. A turbine in a veering wind, with both fringes, had the same bits on 1 and 3 threads, and was within 2e-15 on 3 x 2 ranks.

## The pressure rang in the fringe

A branch differed from its parent by up to 3%, which was put down to a first pressure that lacked the fringe's. That guess was mostly wrong: 200 trials of the first
step left the difference as it was, and the two pressures differed by 3 in 8.

The blend damped the stages' guess of the pressure along with the rest. So a projection found only the part 1 - s of that guess's error, where s is the share. With the
extrapolation, the error obeys e' = s (2 e - e_before), which rings, and decays only as the root of s. At a share of 0.9 its period is 19 steps, and the parent's drive showed just that.
Every job had it, and not only a branch.

Now the blend takes both predictions without their guesses, so one projection finds the whole pressure. The guesses' difference is kept for three planes at a time.
The mean force still has the old memory, but only by the box's mean share. A start then makes three trials of its whole first step, which project only what the blend adds.

This is the largest difference in u, 0.1 or ten steps after the branch.

| Case | As it was | Trials alone | The new blend alone | Both |
| --- | --- | --- | --- | --- |
| Rotation, with w up to 14; dt 0.01 | 2.8e-2 | 3.0e-2 | 2.1e-3 | 3.6e-4 |
| From rest into a profile of 25; dt 0.005 | 2.8e-2 | 3.1e-2 | 7.8e-3 | 2.2e-3 |
| The same, dt 0.0025 | 4.2e-3 | 1.0e-3 | 1.8e-3 | 4.2e-4 |

The laws' `"mean"` has the usual viscosity again. With their gradient of 0.5 it still missed by 0.24, but by 2.8e-4, 2.2e-5, 2.3e-6 and 2.6e-7 as the step was halved.
That profile crosses 1.25 cells of a lagging grid in a step, and half that gradient still missed by 2.3e-3. The pair now has a quarter of it. The figures above this section are from before this change.
A step with a precursor, on 192 x 96 x 64 cells, took 69, 69 and 62 ms of processor time against 66, 59 and 63 before. With a fringe over nearly all the box it took 69, 68 and 83, against 68, 75 and 79. The machine was busy.

## The mean gradient rang too

That weaker law hid a wrong number. In its case, whose two fringes cover most of the box, the rows' `pressure_gradient` ran 1080, 847, 262, -322, -595, -470, -97, 259,
and still swung by 50 after 25 steps. The box's mean share is no small factor there. The force's error rang as the pressure's had, and moved the flow rate's whole change in and out of the fringe.

The blend now leaves out the guess of the mean gradient as well. The same rows run 480, 132, 59, 29, 14, 5.6, 0.7, and then go once through -6.6 to 0.5. A `"mean"` has no stages, so it counts as having
taken the gradient that keeps it (`lasting_force`). With 0 in its place, a laminar flow would not stay equal to its profile. Leaving out only the guess's extrapolation needs no such number, but was
rejected on paper: the error would still fall only by the mean share in a step.

| A branch's miss, at the full gradient | dt 0.0125 | Half of that | An eighth |
| --- | --- | --- | --- |
| Before | 0.14 | 2.8e-4 | |
| Now | 1.7e-3 | 1.5e-4 | 2e-6 |

What is left is probably any branch's first step, which has no older pressure. That fixed step is several times the default, and differs from an eighth of itself by about 0.3.
The law allows 5e-4, so its pair has half the gradient, where it had a quarter.

## A scalar's error in the fringe

A laminar flow with heated walls and a scalar that enters cold took 359 steps, where a periodic one took 62. `settling_rate` was blamed, wrongly. The scalar's error estimate, unlike
the velocity's, still counted the fringe's cells, where the blend empties the wall's cell in every step. Both now leave them out. On 48 x 24 x 4 cells at a bulk Reynolds number of 200, the steps to time 30
fell from 682 to 291, against 168 in a periodic box. The mean scalar's distance from that at a step of 0.01 rose from 1.1e-4 to 3.6e-4, in seven columns of cells, of which the worst was beside the fringe.

## Left out, and open

- `rk3` is refused. So are averages along a fringe, and a changing drive with `"mean"`.
- The two flows send their own messages. Sharing them would save latency on a large cluster, where none of this has been timed.
- The fringe's work is not measured, so the box's own energy residual cannot be told from it.
- `plan` judges the grid by the inflow's friction, though a forest in the box may need finer cells.
