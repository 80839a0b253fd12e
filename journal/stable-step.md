# A step that is stable for the sum of its terms

## The region

A Fourier mode of a uniform stream has the rate z / dt = -r + i a, with r from every explicit damping and a from advection, rotation and buoyancy.
Its part without divergence is multiplied by 1 + z + z²/2 + z³/6. With one solve a step, its divergence and the extrapolated pressure form a two-term
recurrence of their own. That has a less 3/8 of the plane's mean flow, and k, from 0 to 2, for how well the relaxation sees the mode. The largest stable a is:

| r | Without divergence | k = 0 | k = 1 | k = 2 |
| --- | --- | --- | --- | --- |
| 0 | 1.73 | 0.93 | 1.56 | 2.44 |
| 0.5 | 2.33 | 1.16 | 2.23 | 2.07 |
| 1 | 2.32 | 1.46 | 2.07 | 1.73 |
| 1.5 | 1.93 | 1.93 | 1.65 | 1.35 |
| 2 | 1.21 | 1.33 | 1.29 | 0.83 |
| 2.2 | 0.92 | 1.16 | 1.16 | 0.48 |
| 2.4 | 0.55 | 1.02 | 1.04 | None |

78634f5 allowed r = 2.4 with a = 1.45. The rule is now the polygon r < 2.1, r + a < 2.5, and 0.9 for the divergence's a. Implicit viscosity only widens the region.

With v counted in full, fine grids in y lost half their step, as v's explicit part is always 1 there. But a mode that v turns by sin t has k near 1 - cos t, so v
uses up at most 0.6 of the range. It counts by half; the scans found nothing amiss.

## Telling a burst from a jet

Turbulence has single cells at twice these limits, and holding every cell to them would double its cost. A narrow jet has the same statistics, and is unstable.

| Sign of a burst | Verdict |
| --- | --- |
| The divergence before the projection | No: noise makes it, and so would keep itself alive. In float it also depends on the layout |
| Each component's own peak | No: w's peak in a large box would cost a quarter of the step, and an oblique jet would pass |
| The peak's age | No: a large box always has one somewhere |
| **v's share of the turbulent energy** | Chosen. A parallel flow has none, and the limit on errors keeps noise far below 2%. A jet with noise of 0.2 still calmed down |

A steady, compact vortex with much v still passes for a burst. Six steady or periodic flows with rolls, driven by heat or rotation, showed no swing of dt from noise.

## Layouts in float

The largest and the mean gap after 100 steps, in 60 seeds of the dense canopy, with the limit on errors continuous:

| dt times the eddies' rms gradient | Mean | Largest | Largest with equal steps |
| --- | --- | --- | --- |
| Free, about 0.32 | 1.2e-4 | 3.0e-4 | 1.7e-4 |
| 0.25 | 2.2e-5 | 7.2e-5 | 7.2e-5 |
| 0.2 | 1.3e-5 | 5.3e-5 | 3.5e-5 |
| 0.16 | 6.8e-6 | 1.5e-5 | 1.7e-5 |

Finer joins and halos did not help there. I took 0.18, since a million cells still reached 6e-5 at 0.2.

That left the energy's limit. It allows about 3e-5 of the turbulent energy in a step, and rounding moves that by 1e-8 or more, so the time drifts by up to a
thousandth of a step. The finest halos took the worst of 120 random cases from 2.4e-4 to 7e-5. These did not help:

- An average over 250 steps, held tighter, so that 100 steps could not move it. The worst cases are transitions, which the quick average still rules; the worst of 300 was 5.7e-4.
- Rounding the limit, as in double. I estimate that it makes the miss a few times rarer, and thirty times larger.

- Summing the energy in double, and adding the product of each plane's mean flow with the mean that rounding leaves in its fluctuation. That only halved the noise,
  from 6e-8 of the turbulent energy in a step: the rest is in the stored floats themselves, and is there on one pencil too.

## An error that is a sum of squares

So the step no longer reads the residual. Three stages take (dt² u_tt)² / 24 from the energy, and their inputs give u_tt, as they do for a scalar. The work of the
guessed pressure on the stages' divergence goes as (dt² grad p_t)². These are in per cent of the dissipation, at the step that the residual had chosen:

| Flow | Residual | The pressure's term | The velocity's term |
| --- | --- | --- | --- |
| A dipole, in flight; at the wall | +0.25; +0.24 | 0.96; 0.47 | 0.01; 0.004 |
| A transition on 32 x 33 x 17 cells | +0.22 to -0.12 | 1.0 to 0.4 | 0.3 to 0.6 |
| Fast rotation on 32 x 32 x 16 | -0.25 | 0.5 to 1.0 | 0.24 to 0.44 |
| A canopy | -0.25 | 0.7 to 0.9 | 0.5 |
| Re_tau 180; 1000 | -0.03; -0.01 | 0.07; 0.02 | 0.06; 0.02 |

The two have opposite signs, and partly cancel in the residual, which had hidden them in a transition. The larger one is held to 0.25%. With half the pressure's term the
dipole's worst gradient was 2.4% out, with all of it 2.0%, and with the residual in float 4.3%. Most of what is left is there by time 0.2, whatever the weight.

I first kept the residual beside the estimate, and took the larger. A stored start then still parted by 8e-5: its first steps are short, and their noise over dt³ is large.
Without it, 30 rotating and transitional cases differ in dt by 1e-7, and part no more than they do with equal steps.

The plane's mean goes into each cell's bend before that is squared. With `rk3` the mean and the fluctuation trade the Reynolds stress between the stages, and only their sum
is smooth. Double takes the same rule, which did away with its rounding to six bits, a separate term for inertial waves, and a float's own scaling with `cfl`.

Of 475 random cases of every flow, three quarters keep their step, one in fifty loses over a fifth of it, and the worst covers 0.44 of the time in its first 100 steps.

## The cost

The mean step over the second half of 800 steps from a synthetic start, as a share of 78634f5's, for each shipped case's own cells in a box cut to 64 by 48 of them:

| Cases | Step |
| --- | --- |
| `demo`, `retau180`, `retau550`, `open180`, `heated180`, `rotating180`, `stratified395` | 1.00 |
| `ekman500`, `cooled_ekman500` | 0.99 |
| `couette93`, `oscillating200` | 0.97 |
| `retau1000`, `retau5200` | 0.88, 0.87 |
| `canopy180` | 0.72 |

Summing the bends makes each step dearer. On one core of a busy machine, `retau180` took 90, 99 and 99 ms without them and 96, 117 and 114 with them, and in mixed precision
54, 48 and 52 against 60, 64 and 57.

The small boxes of `retau1000` and `retau5200` had too little friction, and so a long step, which the limit on the mean flow cut. At their true friction I expect 1.00 and about 0.97.

## Validation

`retau180` ran again with this rule, in 19,213 steps, and once more with the sums of squares, in 19,370. Both converged and meet every limit. The run at Re_tau 590 was not
repeated; the sums of squares leave the step of `retau550`, `retau1000` and `couette93` as it was, to the last bit.

## Going on from 78634f5

Steps that it showed and did not save would now get other sizes. So the leader sends the sizes that were shown, and a save of an older format keeps its switch of
the lines and its halos until those steps are done. A killed job in either precision or scheme repeated 1,800 turbulent steps that way. One that had never saved
does not say which build began it. In mixed precision on several pencils it departed after 352 steps, and paused as the manual says.

## Rules that left the manual

A plane's *broad* Courant number is the mean plus two standard deviations. In that
value v's part counts by 1 / (2 + 4 nu dt / dy²), since the relaxation and viscosity damp the waves that v turns most.
With scalars, nu is the least diffusivity.

The projection's weight W is the band's response over the job's longest step. Unless the case fixes `dt`, that step is first cut to 0.3 / (nu
(4/dx² + 4/dz² + 10)), since otherwise far shorter steps would be unstable.

The other flows add three limits:

- Rotation, the walls' oscillation and buoyancy each turn by at most 0.25 radians in a step. The buoyancy frequency is
  taken from the steepest mean gradient, and from the fluctuations.
- With a canopy, 1 / dt is at least 1 / (the longest step), plus the rate at which the canopy damps a gust.
- A scalar's value or flux on a wall crosses at most a twentieth of its range in a step. A step ends where a jump
  begins, and crosses it in the diffusion time of the thinnest cell, or in a sixteenth of the usual step if that is less.
