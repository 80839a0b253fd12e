# The step in a large box, and in violent bursts

## The problem

From a `synthetic` start at Re_tau 1000, 850 million points had a mean step of 0.0078 to time 3.6, where small boxes had about 0.0085. Two billion points fell to 0.0062 from time 1.4 on,
with a `cfl` of exactly 2.000 in nearly every row. That looked like a maximum which tightens with the box.

## It was no maximum

- **A `cfl` of 2 is no limit.** v is made implicit wherever a cell would pass 2, so the worst cell has 2 at any step. Its limit is 2.6, and no row of that run passed 2.35.
- The step rose and fell with a period of eight steps. The bends are measured on a sample of the planes, which take turns, and only the limits on errors use them.
- 0.0078 is 1.70 times 0.5.0's step in such a box. Only the limit on the walls' error had gained 1.7.
- On 88 million points, with every limit printed, that one set all steps from time 1 on.

That limit is a mean over the box, but rare bursts make the mean. A small box usually has none of the strongest, and one under 1.2 wide lacks the start's largest eddies too.
So it is a noisy sample that errs on the long side. These are mean steps with the same cells, 7.8 by 3.8 wall units:

| Points | To time 1 | 2 | 3 |
| --- | --- | --- | --- |
| 18 million, seed 1 | 0.0100 | 0.0082 | 0.0089 |
| Seed 2 | 0.0105 | 0.0107 | 0.0109 |
| 88 million, an open channel | 0.0111 | 0.0100 | 0.0090 |
| 2 billion | 0.0097 | 0.0079, to 1.9 | |

So no rule that follows the error can keep a large box within 5% of every small one. What could be mended is that the limit was too cautious just there.

## The options

The limit shortens a plain step that is under a quarter of a viscous unit [as much again](bugs/step-too-long-at-the-wall.md), which was fitted to the plain stages. The long step took 1.7 times the result.
These are twins of about 100 viscous units. Each entry is the step in viscous units, and the worst rms gradient in per cent, first in the mean and then in any eighth.

| | `start1000`, seed 32 | Four times its area, seed 51 | Seed 52 | `start2000`, seed 61 |
| --- | --- | --- | --- | --- |
| Without that caution | 0.35: +0.7, -1.2 | 0.32: +0.7, +1.0, for half as long | | 0.49: -0.4, +0.9 |
| And 2 times for 1.7 | 0.41: +1.2, +1.8 | 0.42: +0.7, +1.6 | 0.58: +0.6, +1.5 | 0.56: -0.5, +1.1 |

The first gains only an eighth in the large box's trough. The second also lengthens mild bursts, which are the lasting state of a large box above Re_tau 1000. No ensemble can be had there, seed 52 had rms v
1.02% high in one window, and 1.9 had once [reached 2.8%](wall-stages.md#the-cure). Mild bursts have the larger error for their step, too.

**So only violent bursts gain.** The long step may be the geometric mean of the plain one and 0.9 viscous units, between 1.7 and 2.8 plain steps. That is 1.9 times the limit without its caution,
and changes no step over 0.53 viscous units. In `pooled550` the walls' limit sets 1% of the steps, so its ensemble still stands. A scalar has the stages' damping with nothing to cancel it,
and the twins do not measure scalars. A case with one keeps 1.7.

## New seeds

Twelve new seeds of `start1000` were run, and the five with the shortest steps were twinned. Errors are as above, in per cent.

| Box | Step | rms velocity | rms gradient |
| --- | --- | --- | --- |
| `start1000`, seed 74 | 0.37 | +0.2, +0.7 | +0.7, +2.0 |
| 76 | 0.44 | -0.5, **-2.2** | -1.7, **-6.9** |
| 79 | 0.35 | +0.2, +0.4 | +0.5, -1.3 |
| 80 | 0.43 | +0.1, -0.5 | -0.5, -1.5 |
| 81 | 0.32 | -0.1, -0.4 | -0.6, -1.9 |
| 81, on a natural grid in double | 0.34 | +0.1, -0.5 | -0.6, -1.5 |
| 79, rotating about z at 0.05 | 0.36 | +0.2, +0.4 | +0.4, -1.3 |
| Four times the area, seed 53 | 0.45 | +0.3, +0.7 | +0.6, +1.1 |
| The closed box of 18 million points, seed 1 | 0.46 | +0.1, +0.3 | -0.5, -1.0 |
| `start2000` | 0.46 | +0.3, +0.5 | +0.7, +1.1 |
| `wide5200`, from time 1 | 0.50 | +0.1, -0.7 | -0.7, **-3.4** |

Seed 76 is not this change's doing: the earlier rule has -2.0 and -6.0 in the same window, at an age of 80. Twins begun 25 and 12 viscous units before it have -0.6, against -0.3 with the earlier rule.
So that burst magnifies the small differences of the first steps. The window at Re_tau 5200 has a step of 0.52, which this change hardly touches, and a fresh twin has -2.1 there.

## The gain

| From the start | Steps before | After |
| --- | --- | --- |
| The twelve seeds of `start1000`, to time 2 | 3,210 | 2,606 |
| The most violent of them; the two mildest | 480; 352 | 305; 352 |
| 88 million points, to time 3 | 332 | 312 |

By the formula, the step of 0.0062 on two billion points becomes about 0.0079. That was not run.

## What binds with the cells of Re_tau 5200

In a start of `wide5200` the walls' limit set 47%, 71% and 12% of the steps of the first three time units, and 0.61 viscous units set nearly all the rest. The core's eddies allow 0.64.
2.2 times 0.5.0's step would be 0.72, which is past both, and past anything that an ensemble has shown. I did not try it.

## The scans

`Scan.LayoutsAgreeForAHundredSteps` passes its 500 seeds with this rule. Just before it, the scans of conduction and of slow flows passed at 150 and 30, and `step_scan 0 65` was sound.

`step_scan 0 176 flows` flagged all 19 of its stratified fluids at rest, and nothing else. I first blamed the scan, but [the walls' limit was wrong](bugs/faint-waves-pass-for-bursts.md). Only those 19 were run again.

## A second model's twins

These had seeds, grids or ground that the rule had not met. Errors are in per cent, in the mean and then in the worst window.

| Box | rms velocity | rms gradient | That without the easing |
| --- | --- | --- | --- |
| `start1000`, seed 81, rotating about z at 0.1 | -0.2, -1.6 | -1.6, **-6.8** | -0.6, -3.3 |
| On 108 x 128 x 120 cells, seed 913, in double | +0.6, +1.5 | +1.8, +3.3 | +1.6, +3.1 |
| Seed 81 | +0.3, +0.7 | +0.6, +2.4 | |
| Seed 914 | +0.2, +0.7 | +0.6, +1.8 | |
| Seed 915, [an open bug](bugs/a-bursts-onset-outruns-the-long-step.md) | +1.0, **+3.4** | +2.1, **+6.6** | +2.6, +6.2 |
| Steep bumps at Re_tau 1080, in double | | -0.4, -0.6 | |
| Dense cubes at 1730 | 0.0, -0.1 | -0.1, -0.3 | |
| Bumps in a closed channel at 530 | -0.1, -0.1 | -0.3, -0.5 | |

Over the steep bumps the mean u is within 0.03% of its peak.

**A rotating flow keeps 1.7.** The easing doubled its error, and seven windows into the twin the mean was -3.3. A twin begun at the worst window has only 0.6, so that burst magnifies earlier errors.
One twin cannot tell whether rotation is to blame, but no other shows the easing to be safe there. It had saved a third of the steps.
