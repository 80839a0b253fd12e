# Turbines

## The problem

In 0.3.0 a model made one wake by exporting the field every two steps, adding an impulse and submitting it again. That took 85
times the cost of the steps. A `Term` covered whole planes, and could not depend on a sum over the job, as a thrust does.

## The design

**A local term names its cells.** `Reach` has the rows and columns of one disc's cut through one plane, and plain loops visit those
for the stages, the work, the budgets and the gauges. A cell's place counts from the reach's own first cell, so a ghost and its owner
get the same bits.

**Along x the kernel is a B-spline on the grid's spacing.** The grid slides under the disc, so the sum of any other shape would
ripple, or need a sum over the job at every stage. A yawed disc is sheared in place of being turned, which keeps that. So the thrust
that is reported is exactly the momentum that is taken. The price is that the filter's width follows the grid.

**The correction for the rim is summed on the grid.** In linear theory a thrust slows the flow through its own kernel in proportion to
the integral of the kernel's square. That is the reasoning of Shapiro, Gayme and Meneveau (2019), known here only at second hand.

**The disc's velocity is read after the projection, and extrapolated over the next step.**

| Option | Outcome |
| --- | --- |
| Sum it in the sweep, on the predicted field | No further wait. But a disc crosses nearly a cell in a step, so the pressure's guess is at its worst just there. Not built |
| Sum it in the sweep, a step late | No further wait, but twice as far to extrapolate. Not built |
| Hold it over the step | Nothing to save, but of first order. Not built |
| A reduction of its own, with the value and its slope saved | Chosen. Momentum and energy balance at second order. The wait has not been timed on many machines |

**Each velocity is a column of the rows.** They are then stored once, compared on a replay, packed and shown live, with no new code.
That is why a case may have only 400 turbines.

**The thrust is no part of the wall's stress,** unlike a canopy's drag. `stress/turbines` keeps the total stress straight.

## Momentum theory

One disc of diameter 0.25 stood in a uniform stream in a box of 3.5 x 2 x 2, whose walls moved with the stream. It blocks 1.2% of
that, which raises its velocity a little. This is the velocity after 8.8 diameters of flow, over 4 U / (4 + C_T'), in mixed precision:

| Cells in a diameter | C_T' 0.5 | 4/3 | 2 | 4 |
| --- | --- | --- | --- | --- |
| 6, and 4 along x | | 1.010 | | |
| 6 | | 1.010 | | |
| 8 | 1.002 | 1.008 | 1.013 | 1.079, and not settled |
| 12 | | 1.007 | | |

The grid moved at 0.77 U. At rest it gave 1.0081 in place of 1.0083. At C_T' = 4 the theory's own wake stands still, so it is no test.
With a yaw of 30 degrees, the velocity was 1.047 times that formula's for the normal wind, where Glauert's theory gives 1.051.

## The step

The manual's farm, from a synthetic start, had these means from time 25 to 50:

| Frame | Step | -dp/dx | Power |
| --- | --- | --- | --- |
| 0.77, the default | 0.0267 | 0.02013 | 0.178 |
| 0.4 | 0.0202 | 0.02010 | 0.175 |
| 0 | 0.0119 | 0.02011 | 0.176 |

Its channel alone has a step of 0.060, and a fifth of the drag. I had written in the manual that a farm takes no more steps, which was
wrong. From time 2 to 4, fixed steps of 0.005 and 0.05 gave powers that differ by 0.9%.

## The cost

A farm of 10 x 10 discs stood on 320 x 64 x 320 cells, with 10 cells across each. It and its channel alone were timed on one core at
once, three times, on a busy machine. This is the farm's processor time for a step over the channel's, in mixed precision:

| | Ratio |
| --- | --- |
| The spline worked out in every cell | 1.076, 1.070, 1.058 |
| Once for each cut, with empty rows skipped, and the gauges fetching the next plane ahead | 0.993, 1.004, 1.022 |

Those three changes were not timed apart. Before them, `perf` gave the gauges 4.3% of the samples and the stages' force 3.9%.

## Not done

- A local term acts only on u and w, and cannot read the cells. A user's own force from a file would need both, and a way to store it.
- A disc has no rotation, tower or controller.
