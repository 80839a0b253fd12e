# A longer step in turbulence, at the same error

## The problem

In a turbulent channel, accuracy sets the step, and stability does not. There are two errors ([long-step.md](long-step.md)): the stages damp
the eddies of the core, and the guess of the pressure feeds small scales at the walls. A prototype on one rank mended both, and took 1.33 to
1.41 times the step. It had stages with a z³ term of 0.137, a guess with the curvature of a travelling pattern, and a correction for the
divergence that the mean flow sweeps along. Below 6 wall units it took the curvature from the plane at 6, or it blew up.

The commit "Try a long step, with its constants set from the environment" has every option below, with `benchmarks/stepping/paired.cpp`.

## How options were compared

Pairs of runs from developed fields, for about 80 viscous time units (140 at Re_tau 180), against half the plain step. Figures are the change
in the worst rms gradient, in per cent, over the second half. All but the first row are at 1.35 plain steps. *Thin* and *even* are Re_tau 1000 on
128 x 512 x 96, with `stretch` 2.4 and 1.3. There were four fields of `fine550` and one of each other box, and the constants were tuned on those.
*Noise* is the largest dt max|div|.

| First cell | Thin | Even | `large180` | `fine550` | Noise, thin |
| --- | --- | --- | --- | --- | --- |
| The plain step | +1.2 | +0.2 | +1.3 | +0.25 | 0.05 |
| The prototype's weights | +3.3 | -1.3 | +0.3 | -1.9 | **8.7** |
| Less curvature in stage 2; mean-flow share 0.2, swept share 0.25, relaxation 1 | +2.2 | -0.5 | +1.5 | +0.8 | 0.22 |
| Every plane its own curvature; other viscous weights | +1.0 | -0.4 | +0.6 | +0.25 | 0.38 |
| Other advective weights | +1.6 | | +0.7 | | 0.20 |
| **A spread of speeds** | **+1.0** | **-0.95** | **-0.6** | **-0.2** | **0.17** |

At the centreline the last row has -0.51 in `large180` and -0.69 in `fine550`, where the plain step has -0.70 and -0.72.

Each part by itself, in `large180` with the prototype's weights:

| | First cell | Beyond 100 wall units |
| --- | --- | --- |
| The plain weights, scaled as the cube of the step | +3.5 | -1.5 |
| Without the curvature | +2.5 | -0.37 |
| With it in stage 3 alone | +3.2 | -0.42 |
| With it in stages 2 and 3 | +0.3 | -0.39 |
| That, without the swept divergence | +0.3 | -0.41 |

So the stages mend the core. The curvature mends the wall, and only through stage 2, whose result is the last stage's divergent input. The swept
divergence is for stability: without it or the 3/8 term, a linear model is unstable wherever the mean flow crosses 0.6 of a cell.

## What was wrong with the prototype

**It was unstable where the band is stiff.** A mode that is short in y hardly answers to an error of the pressure, so the extrapolation runs
nearly free, and with a curvature it grows: by 1.05 a step at 4 nu dt / dy² = 15, and 1.5 in the limit. On a natural grid the stiff cells all lie
below 6 wall units, which is why that clamp had worked. On a tanh grid with a first cell of 0.3 they do not. I built the clamp, with copies of
two planes so that the correction could work in place, before a model of one mode showed the cause.

| Cure | Verdict |
| --- | --- |
| A clamp at the height where the stiffness ends | 25 wall units on that grid. Not tried |
| More of the viscous term in the new pressure, 0.3 for 0.13 | Stable in the model without v, and far worse in the solver: noise 8.5 |
| **Theta of 0.5, 0.33 and 0.80 in the stages, for 0.89, 0.42 and 0.34** | Stable at any stiffness, with no clamp. The stiffest modes keep 0.49 in a step, for 0.24 |

**Its advective weights amplified the velocity itself,** by up to 2.2 a step where v has an excess. A search among second-order weights gave today's,
which do not. I also added 0.25 or 0.42 of dt v dphi/dy to the pressure, which the model says cures a burst. The mean noise of ordinary bursts then
rose from 0.048 to 0.054 and 0.062, so it is no part of the long step.

**It was unstable with explicit damping above 1** where the mean flow is fast. A weaker relaxation, a part of the old mean-flow term and a cap of
0.38 on the curvature's CFL number moved that to about 1.5, and the rule now keeps within it.

**It needed a fourth ghost layer of p.** Stage 1 does not need the curvature, and the later stages have layers to spare. Only phi needs a new
ghost, and the surface method knows it already.

## The spread

The error at the wall was very sensitive to the speed: taking it at 22 wall units for 16 gave +3.2 for +0.6 in `large180`, and helped the thin
grid. Scaling the term in d2p/dx2 by 0.6 helped the thin grid more, and spoilt the core (-0.69 for -0.45). Both say that eddies at a wall have many
speeds. The least-squares curvature for such a mixture has c² - s² in that term. s = 2.5 friction velocities was the first value tried.

## Which flows take it

| Rule | Verdict |
| --- | --- |
| By the case | A case does not say whether it is turbulent now. Halving the step would no longer show the third order |
| By the flow alone | A compact vortex passes for turbulence, and would lose the third order at a step that gains nothing |
| **By how far the step passes the plain limits, which only turbulence may** | Any step that 0.3.0 chose by default keeps its weights, so its unsaved steps repeat with no flag |

The broad limits of stability then bound the thin grid at 1.22 plain steps, and the others at 1.29 to 1.31. At a fixed 1.35 the noise was just what
the cube of the step gives, so a long step passes them by 12%. That rests on those runs. The linear model supports it where the mean flow makes
the speed, and not where v does.

## The cost

A step's processor time, over that of the commit before, side by side on one core, three times each, early in a synthetic start:

| | Cost | Step | Simulated time an hour |
| --- | --- | --- | --- |
| Thin, 96 x 512 x 48, mixed | 1.02, 1.02, 1.03 | 1.35 | 1.32 |
| Even, likewise | 1.00, 1.00, 1.01 | 1.35 | 1.35 |
| `small180`, double | 1.03, 1.04, 1.05 | 1.35 | 1.30 |

The stages' weights cost nothing. The rest is the curvature, the swept term and the checks of the pressures' rims, which moved to the correction; they
were not timed apart. A plain step pays it too. No more bytes are sent with the surface method.

## Showing the error

The old ensembles magnified the error fivefold with a step 1.7 times the default. A long step cannot be stretched so, and its errors do not follow
one power. Without that, about 1,500 time units of `fine550`, in both ensembles together, gave ±5% at the wall. Comparing at equal friction and rms velocities only took a third off.

So `step_error` now runs twins. A twin shares the eddies of its run, and 100 time units gave ±0.14% in the core. It also shows why short tests have
misled. In `fine550`, rms dv/dx at the centreline is -0.43 ± 0.08% in a twin's first 2 time units, -0.77 ± 0.16% in the next two, and -1.0 ± 0.3% in
the ninth and tenth.

80 random small turbulent boxes, with cells 5 to 25 wall units long and any stretching up to 5, took 1.00 to 1.36 times fewer steps to the same time
than the commit before. The median was 1.34, and a quarter gained under 1.09. None blew up. Two twins each of small cuts of `couette93`,
`rotating180`, `canopy180`, `oscillating200` and `stratified395` had no gradient out by 0.9%. A scalar at Pr 0.71 had the velocity's errors. At Pr 3
its own limit kept the step plain.

## Left over

- The core is now the limit. A z³ term of 0.131 took its error from -0.69 to -0.42, at no cost at the wall. That would allow about 1.5 plain steps,
  but the broad limits bind first on thin grids, and the eddies' turnover at Re_tau 180.
- The strongest events are the long step's weak point. In one, in a small open channel at Re_tau 180, rms dv/dx at the wall was 5.2% high for three
  time units, against 2.8% with the plain step. At other times it was the better of the two.
- The guess does not follow a mean flow along z, so Ekman layers and oscillating walls may gain less.

## Rules that left the manual

A step is lengthened only as far as these hold:

| Condition | Why |
| --- | --- |
| The fluctuations make a quarter of the dissipation, and v has 2% of their energy. Below a tenth of the dissipation there is no lengthening | Smooth flows need the third order |
| c, with twice the mean w, crosses at most 0.75 of a cell | The long stages are less stable for fast waves. So a grid at rest gains nothing |
| dt times a plane's damping, plus 0.8 of the cells that its mean u crosses, is at most 2.1 | The same, for waves that are also damped |

If `dt` or `cfl` forces a step past the last two, or past 1.5 plain steps, it goes back to the plain weights by degrees.

Two cautions go with the table of its errors that 0.5.0's manual had. The friction of so small a box is low: `fine550` has Re_tau 500, and `thin1000`, which
was measured from time 12 on, about 900. The two ensembles are of a build with slightly tighter limits of stability, which
shortened their mean step by under 1%.
