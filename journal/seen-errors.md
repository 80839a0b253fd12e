# A step that follows its own errors

## The problem

The step was held by speed, by the mean shear and by noise. That was tuned on turbulence, and three flows showed that it says
little elsewhere. A fourth blew up.

| Flow | With those limits alone | Cause |
| --- | --- | --- |
| A vortex dipole | Dissipation 12.6% high, with a residual of 43% of it | The stages' guess of a pressure that moves quickly. `rk3` is right |
| A scalar at Pr 7 | rms ds/dx 6.8% low in the core | Three stages damp what crosses the grid, and diffusion is too weak to hide it |
| Undriven internal waves | 800 times the true energy at time 8,000 | The pressure's guess again, through the scalar that the wrong v moves |
| Cells 25 half-heights long | Blew up at step 892 | W was made for a step 100 times longer than those taken |

The last was known: [flows](flows.md) bounds W's step, but only where there were forces, since one plain laminar case had not
grown. The scan had no cell longer than 1.5, and it crashed if `rk3` blew up, for want of an end time. With cells up to 50 it flags 18 of 40
such cases without the bound. The bound changes nothing at Re_tau 1000, where the step times the viscous rate is 0.27 against its 0.3.

## Options

| Option | Verdict |
| --- | --- |
| dt times the strongest local gradient | Rejected on paper. The dipole goes wrong at 0.6, and a turbulent wall is right at several times that. What differs is how long the error has to add up |
| A lower limit on the divergence | The same objection: turbulence runs at 0.1 to 0.4 |
| Every limit times a power of the Prandtl number | Free, but blind. A wave eight cells long in a uniform stream, at Pr 1, lost 99.98% of its amplitude where it should lose a third |
| The energy residual for waves too | It is swamped by the trapezoidal rule's error in the work of buoyancy, which is up to 235 times the dissipation |
| A budget for the scalar's variance | Needs the whole dissipation, which the walls dominate, while the error is in the core |
| **Each error against the physical loss** | Chosen: the residual for the velocity, and the stages' own damping for each plane of a scalar |

An error is kept as its share of the loss over the cube of the step that made it. So it is a property of the flow, and the rule
has no loop that a lag could make ring. The energy's is two steps old already.

## The velocity

| Most residual, over the dissipation | Steps | The dipole's dissipation at time 0.6 | Worst rms gradient in a twelfth of the height |
| --- | --- | --- | --- |
| None | 419 | +12.6% | 73% |
| 1% | 543 | +1.6% | 9.2% |
| 0.5% | 632 | +1.0% | 6.1% |
| **0.25%** | **714** | **+0.7%** | **4.5%** |
| 0.1% | 822 | +0.5% | 3.2% |

The gain flattens because a change under 1e-6 of the fluctuations' energy in a step is put down to round-off, which leaves room for
single precision. That is 0.2% of this flow's dissipation. Turbulence is far below the limit: 0.02% at Re_tau 1000 on 192 x 512 x 180, 0.01% at 550 and
0.05% at 180. The synthetic start's first steps reach 0.1%.

The trapezoidal rule's own error must be taken off first, or a start from a plug would look like a bad step. Half the change of the budget's terms
in the step is a sure bound, but it let the dipole's residual reach 2.7% under a limit of 1%. The bound is now quadratic in a small change.

The residual is a mean over the box. A vortex that holds a small part of the box's dissipation is seen only in that proportion. Between walls that slide along z
and make the dissipation 100 times as large, the dipole's rms du/dx was 1.4% off, against 0.65% alone; there the w that it stirs shows the error too.

## A scalar

Three stages multiply the variance of a wave by 1 - (omega h)^4 / 12, and the inputs of the stages give (omega h)^2 s, the *bend*, with no
further evaluation. The last stage's result would have been handier, but its second-order term is only a tenth, beside a sixth of the third.

The loss is that of x and z alone. It needs no mean profile taken off, and for internal waves it has the right dependence on the wave's direction.
I had feared that it would bind at the walls, where nearly all diffusion is in y. There the share is a hundredth of the core's.

| Most share | Steps | Worst rms gradient at Pr 7 |
| --- | --- | --- |
| None | 151 | -6.8% |
| 4% | 308 | -0.9% |
| 2% | 389 | -0.4% |

5% leaves Pr 0.71 at Re_tau 550 alone, whose share is 0.7 to 1.5%.

That alone ended the growth of the waves, but even at 2% left their rms 1.4% high by time 2,000. With one solve a step they gain in proportion to
(N h)^2 (omega h)^2, so that is a second term, with N from the plane's mean gradient. With a weight of 1 the error is 0.5% at time 8,000, for nine times the steps.

## The first steps

No error is known before the first step. For the dipole, a first step of a quarter changed nothing. But the wave in a stream lost 4% of its amplitude in that one
step, so a stored field now starts at a quarter.

## The last stage of `rk3`

It overwrote the step's input, so it could not be dropped. Writing it over the older stage would race at the tiles' far faces, so `rk3` has a fourth
velocity. The first test of it gave NaN for ever: the retry extrapolated back to exactly the older pressure's time, and the kernel divides by the newer one's weight.
A dropped step now leaves no slope.

## What the scan found in the rule

Three laminar stratified cases lost two thirds of their step. Their waves were 1e-9 of the scalar's mean, so the plane's variance, a mean square less a squared
mean, was all round-off, and ten thousand times too large. Its uncertainty is now taken off first.

It also found that the bound on W was not enough. Cells of 31 by 2 half-heights blew up with it, in both schemes, while the force swung from step to step. In a very short step the
fluid responds in full, so a correction overshoots by about 1 over the mean of W within a wave's reach, and the extrapolation is stable only up to 4/3. For wide cells that reach
is the channel's height, which the bound now includes as a squared wavenumber of 10. With steps of 1e-6 on four grids, 3 is enough, and 0.5 in place of 0.3 is still stable.

## Rules that left the manual

These are the details of the limit on errors. A step may always change the turbulent energy by 1e-8 of
itself, and a scalar's variance in a plane by 1e-7. The limit shortens the step at most sixteenfold from what the others allow at that time, so that a flow without
viscosity still advances. A job that starts from a stored field begins at a quarter of the step, until its errors are
known.

The energy's error in a step is taken as the larger of two means over the box. The stages lose (dt² d²u/dt²)² / 24, and
their guess of the pressure gains up to (dt² grad dp/dt)², which `rk3` does not. These are sums of squares, so round-off
hardly moves them. A grid with 64 cells or more in y takes them from every second, fourth or eighth plane, and each step takes
other planes. The [energy residual](../docs/accuracy/numerics.md#the-energy-residual) is a small difference of sums, and has no say in the step.
For the same reason, a plane counts less while its scalar's fluctuations are far under the mean's change across a cell.
A scalar's mean can be large enough for its rounding to show. So in double the stages advance only its change, and what
the new mean rounds away is carried to the next step. Every limit is continuous.

| Flow | The step, over what the other limits allow | Error |
| --- | --- | --- |
| A vortex dipole that hits a wall, at Re 1250 on 256 x 192 cells, in either precision | 0.3 | +0.2% in the dissipation after the rebound |
| A scalar at Pr 7 and Re_tau 180, with dx of 6 wall units, for 6 time units | 0.5 | -0.8% in its worst rms gradient, which is in the core |
| Internal waves at a viscosity of 1e-5, for 8,000 buoyancy times | 0.1 | +0.2% in the rms velocity |
