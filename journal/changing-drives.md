# Drives that change in time

## The problem

In 0.3.0 a model ran a pulsating channel as a chain of 16 jobs for each period, at three times the cost of one job, and got
no average by phase. Every drive was one number, which about 130 lines in `src` read.

## The design

**A case's members keep their meaning, as the values at time 0.** Most readers are starts, conversions and checks of start
files, and time 0 is what they want. The pairs are in `Drives`, and are stored only where they are used, so other cases keep
their stored form and their bits. Making each member a `Polyline` would have touched every reader, and was not built.

**The known part of the force goes into the stages.** A step extrapolates -dp/dx from the last two, and the projection
makes up the flow rate. Across a steep ramp that guess is wrong by the whole acceleration, at both ends. So the history now
holds only what is left, which is the friction, and the gradient's change or the bulk's rate of change is added.

| A stage's added force | Outcome |
| --- | --- |
| Its value at the stage's time | A gust between two stages would be lost, and one on a stage would count for most of a step. Not built |
| The step's mean | Exact impulse, but the stages see no slope. Not built |
| A straight line through the means of the step's halves | Chosen. The impulse is exact for any weights of second order. A gust of a fiftieth of a step gave it to 1e-12 |

**The frame keeps one speed.** A frame that followed the flow would save steps in a large gust, but every reader of saved
fields takes its place as its speed times the time. So `"auto"` takes the strongest flow's frame, as far as that stays between
the walls and the bulk at all times. A doubling of the flow rate then has 1 in place of 1.54. If no speed stays between them,
and the best misses by over twice the flow's own speed past its walls, the case is refused.

**A gradient's extremes allow for inertia.** A pulsation of ten times the mean gradient would reverse a flow that followed it at
once, and so put the grid at rest. Its impulse bounds the swing, and a period of 9 at Re_b 2800 keeps a frame of about 0.8.

**Statistics take the walls' mean velocity over their samples,** which each window sums. The walls' mean power is no product of
means, so it is left out of a span in which they change. The first version shifted only the
walls' steady members, which their pairs override, and gave a ramped Couette flow a stress of 22.5 in place of -1.5. Samples are steered over a pulsation's phases, as over the walls'.

## Checks

Womersley's flow, by gradient and by flow rate, with both schemes and in mixed precision: from 32 to 64 cells, with the step
halved, the largest error falls by 3.7 to 4.3 times, to under 1e-3. `drives_test.cpp` has that, accelerating walls and a turning
wind.

## Not done

- A conversion takes a field of a changing wind, or of changing walls, to have followed them at once.
- The default heights of the spectra are those of the friction at time 0.
