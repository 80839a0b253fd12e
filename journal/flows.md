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

`docs/validation.md` has the figures. The stratified channel's velocity settles in 100 time units, but its
Nusselt number needs 400: in windows of 50 it read 11.2, 10.2, 9.4, 8.8, 8.7, 8.3, 8.4, 8.0, and then 7.7 to 8.0.
The verdict, which looks at the friction, called a run converged while that number was still falling.
I set the Couette case's wall Reynolds number of 1500 from memory of Lee and Moser's paper, which I could not open.
