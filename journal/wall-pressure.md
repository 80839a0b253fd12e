# Two faults of the projection in thin wall cells

## Slip

A projection moves u and w by the same amount in every cell near a wall, and the first cell of a natural grid is 0.05 wall units
high. The flatness of v there was 1,900. Weighting the correction by the band's response, W(y), cures it: on 40 x 114 x 32 at
Re_tau 180 the flatness on the first five faces is now 17.5 to 16.3, and (w / y)² in the first cell is 1.156 of the fifth's, as with a
short step.

W is fixed for a job, since the solve's tables depend on it. That made `rk3` first order on steps much shorter than the longest (1.09
measured), because its stages took the last stage's pressure, and so each correction was of first order. It now extrapolates from the
last two stages, and is second order again. Its statistics also get a pressure at the right time.

## The collapse of dt

On very thin wall cells dt fell 4 to 13 times and stayed down, while p zigzagged across the first cells. I expected whole lines in the
relaxation, or the weight, to cure it. With the new limit for accuracy the three known cases did look sound, and I nearly stopped there. With
that limit off, on 16 x 64 x 8, the collapse was unchanged:

| | Mean dt, late in the run | dt max\|div\| |
| --- | --- | --- |
| Neither | 0.022 | 0.38 |
| Lines, the weight, or both | 0.021 to 0.022 | 0.38 |
| A fixed step of 0.021, or of 0.05 | | 0.000 |
| **The rotational term**, with or without the others | **0.23 to 0.27** | 0 to 0.26 |

The band damps v's response to the pressure, by a factor e of 0.01 or less for a zigzag. The projection sees only that part of the
error, while extrapolation carries the rest on. That is an oscillator whose amplitude falls by only about e / 2 a step. At a fixed step it
dies away. But once its divergence reaches the step rule's limit, the rule shortens dt twice in each period, and pumps it like a swing.

Adding -b h nu d2phi/dy2 to p, as the rotational form of a projection does, gives back what viscosity hid. The stiffest zigzag then shrinks
by 14% a step. It needs phi in the band only, and no whole lines. Six of six seeds collapsed without it, and none with it. A test plants a zigzag,
which is still 85% of its size after 40 steps without the term, and under 1% with it.
