# One burst must not set the step

## The problem

On 4.1 billion points at Re_tau 1000, with a first cell of 0.3 wall units, 0.3.0's mean step was 0.0059, where a small box has 0.0085. The limit of 0.5 on
dt max|div| set it. That is a maximum over all cells, so it tightens as the box grows.

## What the bursts were

I ran 192 x 512 x 180 of those cells, kept a copy of the state 12 to 24 steps back, and wrote it out when dt max|div| passed 0.4. Each event was cut into a box of
40 x 128 x 40, and replayed in a separate copy of the step against one of 0.002. Multiplying its fluctuations made a stronger one. There were three things.

**An instability of the extrapolated pressure.** At y+ of 40 to 46, v crossed 2 to 3 cells in a step. The divergence grew by about 15% a step for 20 steps, while no speed
changed. A wrong guess makes divergence, the flow carries it off, and the projection corrects the pressure downstream of the error. For one wave, with a response g, the
guess's error has the roots of (x - 1)² + g (2x - 1) = 0, and these leave the unit circle once g has turned far enough. Implicit advection turns g as well as explicit does.
The largest growth in a step, for cells of one wall unit and frozen Courant numbers of 0.3 in x and z:

| Courant number in y | 1 | 3 or 4 | 8 | 20 |
| --- | --- | --- | --- | --- |
| 0.3.0, with lines | 0.84 | 1.29 | 1.63 | |
| With the term for gusts (share 0.33), without lines | 0.75 | 0.93 | 0.98 | 1.07 |

**Harmless divergence.** In a sweep at y+ = 14, dt max|div| reached 0.8 to 1.2 at a step of 0.0115, whatever the cure, and fell again by itself. The velocity's worst error
was 0.2 friction velocities, the least of all the events. In a thin cell, a small error of v is a large divergence.

**The stages' own limit.** Where w is fast and v is too, the explicit Courant number reaches 3.4, and the velocity itself explodes within a few steps. No change to the
pressure helps that.

## The cures tried

The first event, for 0.3 time units at a step of 0.0115. Each entry is the largest dt max|div|, and then the rms error in friction velocities. At 1.4 times its strength
its Courant numbers are 7.7 in y and 2.4 in the plane.

| | As it was | 1.4 times as strong |
| --- | --- | --- |
| 0.3.0 | 1.76; 0.041 | Blows up |
| 0.3.0 without lines | Blows up | Blows up |
| p gains 0.3 dt v dphi/dy | 0.50; 0.039 | Blows up |
| The same without lines | 5.7; 0.043 | Blows up |
| That term along all three axes, without lines | 0.52; 0.036 | Blows up |
| The same with no relaxation at all | 0.49; 0.036 | Blows up |
| The term in y, with lines, and all of v implicit | 0.48; 0.038 | 1.53; 0.147 |
| **All three axes, no lines, and v explicit only up to a total of 2** | 0.49; 0.037 | 1.51; 0.147 |
| That, with the advecting u and w clipped at 2 | 0.49; 0.038 | 1.43; 0.176 |
| That, with viscosity added from 1.6 instead | 0.49; 0.040 | 1.16; 0.161 |

The last two stay bounded at 1.7 times the strength, where the chosen one needs a shorter step. But they are less accurate, and each needs a kernel of its own. The limit of 2.6
on the worst cell stays as the guard for such events. Nothing survived 2.2 times at a fixed step.

These lost, on a weaker event at twice its strength, where 0.3.0 reached 12:

- Twice the relaxation reached 15.
- Adding v div(u) to dv/dt, so that v does not carry the divergence at all. The frozen model liked it, and it blew up within 12 steps. I suppose that the shear, which that model lacks, feeds it.
- A share of 0.5 blew up. 0.2 reached 2.0, and 0.35 reached 3.0. The frozen model wants 0.35 for Courant numbers of 8 and more.

## What was built

The term has a share of 0.35, and leaves out the first quarter of a cell, so that quiet flows are as they were. It takes the velocity at the cell's centre, which keeps mirror symmetry. So a
sweep now stores u and w on the block's far faces, and the solve gives phi a ghost ahead in z. v on the upper face follows from continuity, since another thread may be writing that plane.

The relaxation's lines are gone. They were switched by the worst cell of the whole box, and kept planes out of the cache.

`bursts_test.cpp` has rolls that show each cure by itself. Without the term their error is 0.0075 for 0.0007. Without the lower limit on v, faster ones have 0.049 for 0.0016.

The worst cell's divergence now counts only up to 40 times the rms, or else by a sixteenth. In turbulence at a step of 0.0115 that rms is 0.001 to 0.002.

In the real solver, with the term alone, the first event gave:

| Largest dt max\|div\| in 36 steps | Step 0.0085 | Step 0.0115 |
| --- | --- | --- |
| 0.3.0 | Over 1.5, and 9 steps halved | Over 1.5, and 21 steps halved |
| With the term, without lines | 0.25 | 0.52 |

71 million points then ran for 400 steps of 0.0115 from a synthetic start, with the plain stages. The largest divergence was 2.9, and it fell again.

## What is not shown

On 4.1 billion points the worst cell's speed in the plane was at least 168 in the median step, and 217 in the worst. At a step of 0.0115 those are Courant numbers of 1.9 and 2.5, so the
limit of 2.6 should seldom bind. That is an estimate. No box above 71 million points has run with the cure, and the tail of the divergence there is not known, so the limit of 8 may yet bind.

With the long step and both cures, those 71 million points took steps of 0.0083 near time 0.8, where 4.4 million took about 0.011. The larger box's broad lag is 106 to 108 then, which
allows just that. So on such cells the limit of 0.9 on the broad lag takes the long step's gain. The run at 0.0115 had a broad lag of 1.23 and stayed sound, so that limit is the next to try.
[thin-cells.md](thin-cells.md) goes on from here, with larger boxes.

## Figures that left the manual

This is the mean step at Re_tau 1000, in one run each from a `synthetic` start to about time 3. The cells are 8.2 by 3.7 wall
units, with 512 in y, and the precision is mixed. `millrace plan` expects 0.0121.

| First cell, in wall units | 71 million points | 604 million | 2.1 billion |
| --- | --- | --- | --- |
| 0.2 | 0.0115 | | |
| 0.3 | 0.0115 | 0.0111 | 0.0113 |
| 1 | 0.0115 | | |
| A `"natural"` grid | 0.0116 | 0.0113 | |
