# How many transposes does a step need?

**None.** A direct pressure solve, as accurate as the textbook one, can send only the faces of blocks:
about one byte a point, where four transposes send 25.

## The problem

On the target machines a byte sent costs about 11 ns, so sending one field once costs 90 ns a point,
several times all of a step's arithmetic. The textbook step has three solves of four transposes each.
Taking one solve a step is the time scheme's part of the answer. This entry is about the solve.

## Every option

Sixteen pencils of 1024 x 64 x 64 in a 4 x 4 layout. Bytes and messages are the busiest rank's, from
`pressure_benchmark METHOD 1024 256 256 4 4`. Times are the pressure phases of
`millrace bench --scheme rk3-one-solve` at 2fb307e, with each rank on one core of a quiet 32-core
Zen 3 machine, in its own network namespace behind an 800 Mbit/s link; the range is of three runs.

| One solve | Transposes | Bytes a point | Messages | Dependent exchanges | ms a solve | ms a step |
| --- | --- | --- | --- | --- | --- | --- |
| `transpose4` | 4 | 25.1 | 12 | 4 | 1,900 to 1,970 | 2,590 to 2,670 |
| `transpose2`, with PDD where it is exact | 2 | 12.6 | 14 | 4 | 980 to 1,040 | 1,710 to 1,760 |
| `surface`, in one chunk | 0 | 0.96 | 9 | 3 | 200 to 220 | 870 to 930 |
| `surface`, in two | 0 | 0.96 | 17 | 3 | 188 to 198 | 880 to 960 |
| `surface`, in four (kept) | 0 | 0.96 | 34 | 3 | 165 to 184 | 860 to 950 |

The message counts for one and two chunks are counted, not measured. Chunks shortened the solve in
all three runs, but the whole step's time did not show it above the noise, so their gain is at most
4%. Their number follows from keeping each message above 128 KiB.

Even without a network, `surface` is level with the transposes. On 2 x 2 ranks in one process, the phases
that compute take 11.5 ns a point for `surface` and 8.5 for the transposes, whose copying adds 4 to 8.

## PDD

PDD solves each cut between blocks alone, with one swap between neighbours. Applied to every
wavenumber it is simply wrong. On 256 x 256 x 128 cells (box 2 pi x 2 x pi, stretch 2.2, a random
source), against the exact solve:

| Rows | 2 | 3 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| Plain PDD: largest error over largest p | 2e-14 | 0.17 | 0.44 | 1.2 | 2.2 |
| PDD only below round-off | 2e-14 | 9e-15 | 5e-15 | 2e-15 | 1e-15 |

(Plain PDD is `PortSystem::is_isolated` returning true.) The exact form, decided for each cut and
wavenumber, saves little, because the ports are a small part of the traffic and the blocks at the
walls are thin. Bytes a point, before (6dde32d) and after (a6018ec):

| Grid | Layout | Owners only | With PDD | Saved |
| --- | --- | --- | --- | --- |
| 1024 x 256 x 64 | 2 x 1 | 0.063 | 0.063 | One exchange of two |
| 1024 x 256 x 64 | 4 x 1 | 0.317 | 0.260 | 18% |
| 1024 x 256 x 64 | 8 x 1 | 0.825 | 0.819 | 1% |
| 1024 x 256 x 64 | 16 x 1 | 1.841 | 1.841 | Nothing |
| 1024 x 1024 x 56 | 16 x 1 | 0.461 | 0.386 | 16% |
| 512 x 256 x 256 | 4 x 4 | 13.10 | 13.03 | 0.5% |

It stays, since it never costs more than two messages. It is no way to remove a transpose.

## The surface method: from seven exchanges to three

The first design, worked out on paper and in NumPy, did each part as its own collective: a partitioned
solve in y (two exchanges), a transpose of the faces in z, an exchange along the row (two for the modes
that reach far), a transpose back, and a second partitioned solve. That is 8/n + 6/m fields in seven or
eight dependent exchanges. It was never built, because two changes were plainly better.

**One owner does the whole middle.** A block does not need the result of the first partitioned solve;
only its faces in z do. The correction to those faces depends only on the blocks' end rows, so the
owner of a wavenumber can compute it, by one sweep over a whole line with sources beside each cut.
It does the same for the sheets on the way back. The owner's sweeps cover as many points as a block,
but in cache, and cost 1 to 2 ns a point. Four exchanges disappear, with half the bytes in y.

**Modes go straight to whoever they reach.** What a block emits along the row decays at a known rate.
With modes sorted by that rate, the message for each distance is a prefix of the same array, and every
receiver sums its own. That is one exchange, rather than a gather and a scatter. The messages beyond
the two neighbours add about 5% to the solve's bytes. Rows longer than 16 relay them in two levels.

In a model of blocking phases with 200 ms freezes, the time lost a step is:

| Machines, freezes a second | Two transposes | Seven exchanges | Three | One global wait |
| --- | --- | --- | --- | --- |
| 48, 2 | 174 ms | 166 | 176 | 156 |
| 48, 10 | 588 | 541 | 534 | 436 |
| 992, 16.5 | 522 | 451 | 426 | 338 |
| 3,976, 66 | 875 | 843 | 733 | 578 |

So the shorter chain matters only at scale. Blocks take owners' answers as they arrive. Taking whole
chunks out of order was considered and not built: the frozen machine still has all its own work to do
when it wakes, and the next solve waits for that. Two owners for each wavenumber would double the bytes.

## At scale

One middle rank, built on a mesh that echoes its messages, with direct routing:

| Layout | Block | Bytes a point | Memory beyond the field, bytes a point | Set-up |
| --- | --- | --- | --- | --- |
| 4 x 4 | 1024 x 64 x 64 | 1.03 | 2.4 | 0.03 s |
| 4 x 12 | 1152 x 64 x 56 | 1.15 | 2.7 | 0.04 s |
| 16 x 62 | 2560 x 32 x 48 | 2.07 | 4.2 | 0.2 s |
| 28 x 142 | 10240 x 55 x 54 | 1.49 | 3.3 | 0.8 s |

With all 3,976 ranks of 28 x 142 in one process, on tiny blocks, a rank had at most 32 peers. Full-size
blocks send directly in the column, which makes about 50. The eigenvectors cost 0.15 ny/m ns a point on
Zen 3, which is 4 ns in the last case. They come from inverse iteration in extended precision, whose
cost grows as ny squared, and whose bits are the same on every x86 processor.

## What went wrong

**The residual grew with the block's width.** The first version (f9eebcd) passed every test.
A change to the FFT's rounding then pushed one case, at m = 141, to 31 roundings, just over the limit.
The first guess was the rounding of the decay
rate, and fixing that halved it; but a still wider test gave 428 at m = 1,917, against 6 for the
transposes. The cause was the choice of variables. The sources in a block's two end planes are nearly
equal and opposite, and a rounding error in their sum is amplified m/4-fold by the closed block.
Carrying a source and a dipole instead, and a value and a rise on the way in, costs the same
arithmetic, and gives 6 roundings (d452e7f).

**Prime widths.** A direct butterfly of size 53 added about 3 ns a point, and one of 127 about 10. Since
the closure is arbitrary, a block can be padded with empty cells to a convenient period instead
(6c2f794). Its spectrum then no longer fits in the field, so it is transformed a second time. The
arithmetic of a solve on Zen 3, in ns a point, median and worst of three runs:

| m | 64 | 56 | 55 | 54 | 57 | 53 | 61 | 128 | 127 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median | 11.5 | 12.2 | 12.4 | 15.0 | 15.1 | 15.3 | 13.8 | 11.4 | 12.1 |
| Worst | 11.8 | 12.5 | 13.5 | 16.9 | 15.6 | 15.5 | 15.2 | 11.5 | 14.5 |

The best run at 54 took 11.5, so the noise is as large as the effect. With 15 ns for the rest of a
step, no median is more than 15% dearer than the convenient case.
