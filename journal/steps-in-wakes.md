# The step among turbines and over canopies

## The problem

The manual's farm took 3.2 times the steps of its channel alone, and `canopy180` 2.6 times. The limit on the energy's error set all of them. `plan` gave the farm the empty channel's step,
and the canopy that of a smooth wall with the whole friction.

## What the limits protect

Twins took each step in four parts, in mixed precision, from developed fields. Errors are in per cent, at the worst height, over the second half of 3 to 4 time units.

| Flow | Limits | dt | Weights | Drive | Power | rms velocity | rms gradient |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Farm, whose channel has 0.080 | All | 0.027 | Plain | 0.01 | -0.01 | 0.12 | -0.23 |
| | Not the energy's | 0.044 | Long | 0.05 | 0.01 | 0.22 | 0.45 |
| | Nor the eddies' | 0.053 | Long | 0.08 | 0.02 | 0.34 | 0.67 |
| Canopy, whose channel has 0.085 | All | 0.032 | Plain | 0.03 | | 0.27 | -0.85 |
| | Not the energy's | 0.048 | Plain | 0.10 | | 0.73 | -2.6, in the core |
| | | 0.050 | Long | 0.11 | | 0.74 | +1.9, at the wall |
| | Nor the eddies' | 0.055 | Long | 0.14 | | 0.93 | +2.3 |

- A step that the energy limited never took the long weights, which came in only past the limit on the shear. That alone cost 1.35 times.
- The pressure's part of the estimate, which binds, was tuned on a dipole, where errors add up. In the farm it may be nine times its limit, and the true residual stays at 0.05%.
- The velocity's part is real: the stages damp the core's small eddies. A mean over the box measures that fairly among turbines, which spread the dissipation. A canopy keeps it at the wall.
- The limit on the eddies' turnover does not protect accuracy here, but [the tolerance between layouts](stable-step.md#layouts-in-float), which a canopy already comes nearest to.

## A rule that lost

Where drags add over a quarter to a smooth wall's stress, the energy's limit brings in the long weights, as the walls' does. It is then passed by 30% over a canopy and by 100% among turbines, in full turbulence.
The case decides which, since no measure that I found tells a dipole from turbulence, and rotating or transitional flows were not tried. A drag from a map counts as a canopy.

I first gave canopies 100% too. That passed on `canopy180`, but a new, dense one had -3.9% in the core's gradients. At 35% it had -2.3%, in its top plane.

The constants were chosen on the flows that are marked *. Each row has one or two twins.

| Flow | Steps over the channel's, before | After | Drive | Power | rms velocity | rms gradient | `plan`'s step over the run's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The manual's farm* | 3.2 | 1.84 | 0.02 | 0.03 | 0.19 | 0.5 | 1.11 |
| Two discs at Re_tau 550 | | 1.25 | 0.06 | -0.06 | -0.38 | -1.9 | 0.82 |
| Two yawed discs | | 1.8 | 0.04 | 0.06 | -0.11 | -0.4 | 1.0 |
| `canopy180`* | 2.6 | 2.0 | 0.07 | | 0.45 | 1.1 | 1.18 |
| A dense canopy* | | 2.2 | 0.11 | | -0.26 | -2.3 | 0.78 |
| A tall, sparse one | | 1.7 | 0.03 | | 0.34 | 0.8 | 0.81 |
| One between those | | 2.3 | 0.01 | | -0.17 | -0.5 | 1.2 |
| A thin one at Re_tau 550, which the walls' limit holds | | 2.7 | 0.00 | | 0.07 | -0.3 | 1.07 |

The channels' steps are from before the core's long step grew from 1.35 to 1.5, which raises these ratios by up to a tenth. All 63 canopies among the 500 seeds of the scan of layouts pass, with gaps of up to 3.3e-5.

So the aim of 1.5 is met only by the discs at Re_tau 550. The manual's farm is held by the layouts' tolerance. Canopies are held by the dense one's gradients, and the others could bear more.
A limit on each plane's own loss would tell them apart, and was not built.

## That was taken back

New flows broke the rule above, whose last commit is 39601177. These twins had four parts, on 64 x 48 x 48 cells at a bulk Reynolds number of 1,500 to 2,800. Each figure is the worst rms gradient,
in per cent, at an age of 2 to 4 unless marked. 0.5.0 started from the same state. Friction and power were always within 0.3%.

| Flow | Twins | With that rule | With 0.5.0 |
| --- | --- | --- | --- |
| A farm | 10, and 4 to an age of 9 | +0.6, and -0.8 | |
| Stably stratified | 2, and 4 | +3.1, and +1.8 | -0.2 |
| Rotating about -z, to an age of 6 | 2 | +2.0 | -0.6 |
| On a grid at rest | 2 | -1.9, and growing | -0.8 |
| A stably stratified canopy, to an age of 4 | 1 | -2.5 | -1.1 |
| The same, with only the walls' limit passed | 1 | -2.5 | |
| The dense canopy, to an age of 5 | 1 | -1.5 | -0.9 |
| An unstable canopy; a hedge from a map | 2 each | +0.7; +0.4 | |

Over the stable canopy it was the limit on the walls' error that had protected the core. The unstable canopy and the hedge could bear more, but two twins do not show a bound.

The neutral farm is accurate, but no farm had been in the scan of layouts, where 1e-4 is promised in float. These are its gaps, on very coarse grids:

| The farm passes the energy's limit | One seed | Another | The worst of 60 |
| --- | --- | --- | --- |
| As above | 1.8e-4 | 8.8e-5 | |
| While dt times the eddies' rms gradient is under 0.13 | 3.4e-5 | 1.2e-4 | 1.2e-4 |
| Not at all | 1.7e-5 | 1.1e-5 | Under 1e-4 |

**So flows with wakes take the steps of 0.5.0.** They pass neither the energy's limit nor the walls' any further than it did. A resolved, neutral farm could probably take twice the step,
if a scan showed from which resolution the layouts agree.

**A grid that lags the flow bears half the error in the energy.** With `frame_velocity = 0`, 0.5.0 takes the same steps and has the same error. The limit on the energy sets them, and the mean flow has
most of the dissipation against which that is measured. One twin, at an age of 6 to 12:

| Step | dt | rms velocity | rms gradient |
| --- | --- | --- | --- |
| 0.5.0's | 0.0164 | -1.4 | -2.1, and about that at all heights |
| With the long weights | 0.0179 | -1.4 | -3.0 |
| Three quarters of 0.5.0's | 0.0123 | -0.6 | -1.0 |
| With half the limit | 0.0130 | -0.7 | -1.0 |

The error had not stopped growing at an age of 4, so twins that short understate it by up to half. Ground that varies along x holds the grid at rest, and has the halved limit too.

## The estimate

In wakes, dt times the whole friction velocity over dx was 0.10 to 0.12 for three farms, and 0.11 to 0.17 for three canopies, with the rule that was taken back. For the short steps, `plan` takes 0.062 and 0.1. A canopy shelters its wall, whose shear is then a smooth one's.
From a Re_tau of 550 to 1000 the whole friction comes back in, which rests on one run.

Over ground, neither a fixed number of viscous units (0.16 to 0.41 in six runs) nor a fixed part of dx / u_tau (0.009 to 0.03) fits, but their geometric mean does. It gave small riblets a third of their step, so those go by their height.

## A grid that lags

`plan` gave a grid at rest three times its step, since it left out the limit on the energy. The stages' loss is about (dt U / dx)⁴ of the smallest eddies' energy in a step, and their dissipation goes as nu / dx².
So the error over dt³ should go as U⁴ / (nu dx²), where U is the eddies' speed through the grid. Thirteen runs from a `synthetic` start agree. They had dx of 6 to 26 wall units, Re_tau of 180 to 1000, and frames of -0.3 to 1.2.

| Re_tau | That over the error | U on a grid at rest | The core's crossing there, at dx of 11 | `plan`'s step over the run's |
| --- | --- | --- | --- | --- |
| 180 | 7,000 | 1.1 of the bulk velocity | 0.37 | 0.87 to 1.10 |
| 550 and 1000 | 2,400 | The bulk velocity | 0.26 to 0.29 | 0.93 to 1.07 |

Those runs are also the ones that it was fitted to. One speed for both rows missed a frame of 0.45 by 45%. At Re_tau 5200 the bulk velocity would have this limit bind in the default frame, where it allows 1.3 times the step.
The small eddies lie nearer the wall there, so their speed is held to 22.5 friction velocities.

Four new cases then took these steps from a start, over `plan`'s: 1.25 at rest at Re_tau 395, 0.90 with a frame of 0.2 at 2000, 0.93 in a farm, and 1.03 over a canopy.
