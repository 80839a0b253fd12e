# Coding a deep halo

There have been two coders. The second, [below](#the-second-coder), keeps the first one's fixed point and continuity.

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
| The last step's ghosts as a predictor | About 1.5 bits, and a special case after a restore |
| Only the low bits of the first normal plane | Half a plane, but it needs a way to ask again |

The other codec, `messages/packing`, saved 7% on the solve's faces, which now have a fixed-point code of their own.
It stays for the transposes, where it saves 11%.

# The second coder

With mixed precision a byte a point costs 42 ms of a step that should take
about 170, so one bit on every ghost is worth 3 ms. The first coder, ported to float with 22 bits, sent 0.89 bytes a point for the halo alone.

Unless I say otherwise, bytes are for blocks of 96 x 512 x 90 of a field at Re_tau 1000 (cells of 6.5 by 4.4 wall units), 1,200 steps after a
synthetic start. Errors are for 64 x 512 x 48 such cells, where halving dt changes u, v and w by 1.8e-5, 1.3e-5 and 1.6e-5 rms in 100 steps.

## Which ghosts matter

I rounded one layer of one field at a time to 1e-7, in a run that was otherwise double, and took the rms change of the velocity
after 12 steps, in units of 1e-12. (v and p were rounded more finely on flat cells.) Two figures are the near and the far side of the block.

| Layer | Across x: u | v | w | p | Across z: u | v | w | p |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1700, 2500 | 1200, 1000 | 1700, 1400 | 21000, 6000 | 760, 430 | 800, 480 | 860, 3500 | 31000, 16000 |
| 2 | 200, 360 | 140, 120 | 190, 160 | 1500, 270 | 52, 17 | 50, 15 | 62, 520 | 590, 360 |
| 3 | 15, 19 | 14, 10 | 21, 14 | 98, 6 | 0.7, 0.5 | 0.6, 0.2 | 0.9, 20 | 40, 18 |
| 4 | 1.1 | | | | | | 0.3 | |

A layer is worth 3 to 4 bits across x and about 5 across z, far more than the 2 that I had reckoned from the CFL number at its limit.
p is ten times as telling as the velocity but ten times smaller, so it takes the same bits of its own scale.

Equal errors are not the best choice, though. An outer layer soon costs only its floor of 2 to 3 bits, so it is cheaper to keep it finer and take a bit from the first.

| Bits beside the cut (v) | Dropped across x | Across z | Error of w, blocks of 32 x 24 | Bytes a point, with the solve's 0.147 |
| --- | --- | --- | --- | --- |
| One block | | | 0.33e-8 | |
| 22 | None | None | 0.36e-8 | |
| 20 | 3, 7, 10 | 4, 9, 12 | 1.0e-8 | 0.625 |
| 18 | 3, 7, 10 | 4, 9, 12 | 3.8e-8 | 0.552 |
| 18 (17) | 3, 7, 10 | 3, 7, 10 | 2.6e-8 | 0.547 |
| 18 (16) | 3, 7, 10 | 3, 7, 10 | 2.8e-8 | 0.539 |
| 17 (16) | 2, 6, 9 | 2, 6, 9 | 3.6e-8 | 0.531 |
| **17 (16)** | **2, 5, 8** | **3, 7, 9** | 3.3e-8 | 0.523 |

Rounding p more finely on flat cells, which mattered in double, gained a quarter in u's first cell and nothing else. It was left out. Each field has its own scale, since
beside a wall v is a hundred times smaller than u. In double the layers drop the same bits, and 2 x 2 real blocks differ from one by 3e-16 rms after 100 steps. There v keeps all 51: with 50 the divergence beside a cut passed its test's 3e-13.

## One number of bits does not serve every flow

I had expected the step's error to be much the same fraction of any turbulent flow. It is not. Below is mixed less double, over what halving dt does,
after 100 steps on blocks of 8 x 8 cells: for the worst component over the volume, and in the first cell.

| Flow | 17 bits | Bits now | Now |
| --- | --- | --- | --- |
| Couette, Re_tau about 90 | 0.12; 1.4 | 22 | 0.005; 0.05 (one block gives 0.004; 0.02) |
| Re_tau 180, cells of 5.6 by 2.8 | 0.007; 0.5 | 22 | 0.0006; 0.03 |
| The same with oscillating walls | 0.009; 0.8 | 22 | 0.0008; 0.04 |
| Stratified | 0.006; 0.5 | 22 | 0.0004; 0.02 |
| Rotating | 0.001; 0.13 | 22 | 0.00007; 0.007 |
| Re_tau 395 | | 20 | 0.0006; 0.04 |
| Re_tau 550 | | 19 | 0.0008; 0.005 |
| Transition at Re_b 2800 | 0.0007; 0.009 | 22 | |
| An Ekman layer, with the wind at 45 degrees | 0.0004; 0.014 | | |
| Re_tau 1000, developed, on blocks of 96 x 90 | 0.0007; 0.003 | 17 | The same |

The step's error comes from the smallest eddies, and the rounding from the largest. So the bits follow the case's expected Re_tau. Low Reynolds numbers, which
need the bits, make small jobs, which can afford them: the halo takes 0.38, 0.42, 0.50 and 0.60 bytes a point at 17, 18, 20 and 22 bits. The error
only doubles when a block's sides are quartered, so narrow blocks get just one more.

Two rules that I thought through and dropped: a quantum from the plane's own roughness would spend most bits in the smooth core, where the error matters least; and one from
the last step's `energy_residual` could not be reproduced for the ghosts of `p_before`.

### Laminar flows and short steps

The Reynolds number tells of neither, so both were tried. A laminar flow needs nothing, since the rounding follows the wave's own size. At Re_b 20,000, with 17 bits and two blocks,
a Tollmien-Schlichting wave of 1e-9 grows at double's rate within 2e-6 of it.

A short step did need more. I had looked only at the velocity, whose noise stays near 1e-8 at any step. But the pressure takes the rounding's divergence out within one step, so its noise grows as
the step shrinks, in a stripe along each cut. Below is p in mixed less p in double, rms, in units of the bulk velocity squared; the wall stress is 2.5e-3. It is from
`step_difference re_bulk=20000 natural=1 nx=96 ny=192 nz=24 dx_plus=6.5 dz_plus=4.4 in_x=2 spin_up=150 steps=40`.

| `cfl` | 17 bits | Bits now | Now | One block |
| --- | --- | --- | --- | --- |
| 2.6 | 9.6e-8 | 17 | 9.6e-8 | 1.1e-9 |
| 0.5 | 4.8e-7 | 18 | 5.5e-7 | 2.6e-8 |
| 0.05 | 1.5e-5 | 22 | 3.1e-7 | 1.5e-7 |
| 0.005 | 8.8e-5 | 22 | 1.6e-6 | 5.5e-6 |

So a case that asks for a quarter of the default step gets a bit, and one for each further halving. At 0.5 that bit took a third off the velocity's noise, but nothing off p's in this one sample.
The shortest steps are now about as good as float is on one block.

## Prediction

Coarse rounding changes what predicts well. The old differences (fourth in y, second along the line) amplify the rounding's noise twentyfold, which is a floor of 5 bits. Bits a value,
with a width for each 16, on u, w and p:

| Layer, and its bits | Old differences | The best whole orders, across layers too | Orders that fade: (1 - 0.8 B)^n | Four weights in y, freely fitted |
| --- | --- | --- | --- | --- |
| 1, at 20 | 11.6 | 11.2 | 10.8 | 11.1 |
| 2, at 17 | 8.7 | 7.6 | 7.0 | 7.1 |
| 3, at 13 | 5.9 | 4.6 | 4.3 | 4.2 |
| 4, at 10 | 5.2 | 3.3 | 3.1 | 3.0 |
| 1, at 51 | 42.6 | 42.2 | 41.8 | 42.1 |
| 3, at 44 | 35.5 | 33.1 | 32.5 | 32.5 |

So the prediction in y and across layers is now made in floating point, from rounded values. That also ends a fault of the integer differences: where a plane's scale
changed, four planes were predicted from multiples of the wrong quantum. With double's floor that was rare, but with no floor the scale changes often. Differences along the line stay integer, and are undone by prefix sums in vectors.

| Idea | Would save | Why not |
| --- | --- | --- |
| A least-squares fit of 30 to 50 neighbours, for each band of planes | 0.3 to 0.7 bits, by estimate | More arithmetic than it saves, and the fit must travel |
| Choosing the orders for each band of planes | 0.1 bits | |
| Rice codes, adapted for each cell | 0.4 bits, and the widths' 0.25 | Streams that advance unevenly, which AVX2 cannot do cheaply |
| Interpolating odd cells from even ones, with no prefix sums | Loses 0.1 to 0.2 bits, and more at a line's ends | |
| Continuity for the normal component, in place of v | About 0.25 bits, by estimate | It needs the plane above |

A width now takes four bits, as its change from the plane below. That saves 0.25 bits a value in float and 0.5 in double.

## Time

One block's halo, in ms at both ends together. Each plane's time is the least of eight passes, with old and new in turn, on a Zen 5 whose other cores were all busy.

| | Float, old | Float, new | Double, old | Double, new |
| --- | --- | --- | --- | --- |
| AVX-512 | 10.5 | 8.2 | 14.9 | 14.6 |
| AVX2 | 18.7 | 9.9 | 26.5 | 16.8 |

The old coder used the compiler's 64-byte vectors, which it split badly for AVX2; the new one uses Highway's. Both columns already decode all neighbours a plane at a time, so that the ghosts after one row and before the next
share their cache miss.

In the real step, with four ranks sharing three cores of that busy machine, `perf` gave 25.7 ms a rank for the old coder in double, and 23.7 in double and 13.8 in float for the new one.
So double on AVX-512 is still far from the 8 ms that I had hoped for: the richer prediction spends what the leaner code saved, and buys 0.28 bytes a point, or 12 ms.

My first version coded a corner as 13 lines of three cells. Corners were then 3% of the values and 22% of the time. As one patch for each field they take a third less, and 0.01 bytes a point more.
What is left is spread evenly over instructions: about a quarter each for moving the cells of faces across x one by one and for packing bits, and the rest for prediction. No cache miss stands out.

## Seventeen bits were too few at scale

The bits had been chosen by the velocity, on 2 x 2 blocks. Two things showed later.

| | 22 bits | 19 | 17 |
| --- | --- | --- | --- |
| Pressure, mixed less double over half dt's difference: the main job's cells | 0.0001 | 0.001 | 0.009 |
| The same at Re_tau 5000, with 1,408 cells in y | 0.006 | 0.04 | 0.14 |
| Bytes a point a step, on 96 or 400 machines, over 40 to 60 steps from a synthetic start | | 0.68 | 0.58 |

And on 400 blocks `max_divergence` was 0.006 to 0.03, where `check` allows about 0.03. A block finds the velocity on its far face from rounded ghosts, so its projection leaves a small source at each
cut. Those sources do not cancel, and the pressure's longest waves gather them. The least is now 19 bits, for about 3% of a machine's busy time. I have not read the divergence on 400 blocks again; by scaling it is a quarter.

## The bits in 0.4.0

| | Double | Mixed |
| --- | --- | --- |
| The least scale | The flow's usual speed. For p it is 1/32 of the square of that, and a scalar has none | None, so a tiny wave is as accurate as a large one |
| Bits kept in the layer next to the pencil | 51 | Usually 19 |
| Bits sent for a value, after compression | 29 | About 7 |
| Bytes of halo for each point of the pencil | 2.0 | About 0.48 |

The last two rows are for developed turbulence at Re_tau 1000, on pencils of 96 x 512 x 90 with cells of 6.5 by 4.4 wall
units.

In mixed precision, v keeps one bit fewer. Every field keeps one more, up to 22, for each of these: a Re_tau below 350,
below 250 and below 150; cuts that are under 48 cells apart; a `cfl` or `dt` that asks for at most a quarter of the
default step; and each further halving of that step. Some cases keep more, in the
outer layers too. The rounding leaves a little noise, mostly beside the cuts.

The outer layers of a halo matter less. In either precision the second, third and fourth keep 2, 5 and 8 bits fewer
across x, and 3, 7 and 9 fewer across z.
