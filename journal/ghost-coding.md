# Coding a deep halo

## The problem

The deep halo is 25 planes for each cut, or 4.4 bytes a point as doubles on 96 x 512 x 90. The aim for the
whole step was 3.2. On a one-core machine a ghost value costs about 50 ns to move, three times a cell's whole
arithmetic. 0.1.0's coder predicted from each line's last four values, at 16 bytes of history a cell. With one
exchange a step that history is a whole step old, and three times as large.

## Fixed point

A ghost feeds only repeated arithmetic, so it need not have its owner's bits. It must be as good as one
rounding, and a function of the saved field, so that a restore makes the same ghosts. Rounding to 2^-51 of the
flow's scale meets both. It drops the bits that a double spends on values near zero, and turns prediction into
exact integer differences, with no fitting and no state between steps.

Bits a value, with one width for each eight and without its byte, on a developed field at Re_tau 550 (cells
of 7.4 by 4.2 wall units), for u on a face across x, at a quantum of 2^-52:

| Order of differences in y, along the line | No difference across layers | First difference |
| --- | --- | --- |
| 2, 0 | 45.0 | 43.3 |
| 3, 0 | 44.0 | 42.7 |
| 4, 0 | 43.4 | 42.4 |
| 3, 1 | 42.7 | 41.7 |
| **4, 2** | **41.8** | 41.1 |
| The best of all orders up to 6, 4 | 41.6 | 41.0 |

v and w take a bit less, and p 35. I had expected high orders to amplify the grid's noise; they keep gaining
up to 4. The difference across layers is worth 0.5 bits on average, or 0.3% of a step, and was left out. So
the halo takes fewer bits a value than the old coder's 44.6, from space alone. The old coder went.

## Continuity

Five of the normal velocity's planes follow from the other two components. Deriving them, as 0.1.0 did, is
unsafe here. Both sides of a cut compute the velocity on it, and a divergence of round-off in the last cell
would make their copies differ, which makes the next step's divergence. I reckoned that loop's gain at nearly 1
for a smooth flow at its limit. So continuity only predicts, and the miss travels, in about 5 bits. It predicts v,
from the plane below, rather than the normal component, since then planes can be coded in order as they are
corrected.

## What went wrong

I first rounded p at the square of the bulk velocity, arguing that an error in p matters as dt / dx times itself.
On 96 machines the largest divergence was then 1e-12 to 1.8e-12, against 0.1.0's 3.5e-14. The rounding is rough
in y, so on flat cells it makes v, and so a divergence, dx / dy times larger, and the mean-flow term turns that into u.
At a scale 32 times smaller (78d83f2) it is 1.7e-13, for 3.5% more halo. What is left is the velocity's own rounding
over dx.

## Counted, and not built

| Idea | Would save |
| --- | --- |
| Coarser rounding of the second and third layers, which reach the result through CFL²/8 and CFL³/48 | 3.4% of the halo |
| The last step's ghosts as a predictor | About 1.5 bits, and a special case after a restore |
| Only the low bits of the first normal plane | Half a plane, but it needs a way to ask again |

The other codec, `messages/packing`, saved 7% on the solve's faces, which now have a fixed-point code of their own.
It stays for the transposes, where it saves 11%.
