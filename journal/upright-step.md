# The step on upright pencils

Times are ns a point a step on blocks of 96 x 512 x 90, unless it says otherwise.

## The problem

Pencils that were whole in x sent 7 bytes a point at 960 machines, and a byte costs 7 to 9 ns of a
one-core machine. Upright pencils have 2.7 times less surface. But the longer step solves along whole
lines in y, and the old waves kept three stages in the cache by marching in y a plane apart. So the
schedule had to be designed again, and with it the exchange.

## One deep exchange

[deep-exchange.md](deep-exchange.md) found it level on the old shape, where the band forbade it. I counted
again, in planes for each cut:

| | Planes | Waits for neighbours | Extra arithmetic | The step's input |
| --- | --- | --- | --- | --- |
| After each stage, with the rim's schedule | 17 | 4 | None | Overwritten by stage 2 |
| Three layers once, 5 of 25 planes nearly free by continuity | 20 | 1 | A quarter | Whole to the end |

The last column decided it. With the input whole, a bad step can be dropped and taken again in memory
([long-step.md](long-step.md)), with no help from the leader. And tiles that repeat their margins are
independent, so the rim, the seams between threads, five moments and two callbacks all went. **I did not
build the staged exchange on the new shape**, so that is a count and not a measurement. By the count it
would save about 0.5 bytes a point and 2 ns of arithmetic, or a tenth of the step, and it would need a
second full velocity to retake a step.

## Keeping the stages in the cache

Whole lines in y do not fit: a wavefront in z over slabs of 104 x 512 needs 12 MB. Making y the
contiguous direction has the same volume. What saves it is that the implicit terms are local in practice.
So a tile marches in y, and a stage waits only while planes are really joined: by the band, by an excess
of v anywhere in that plane of the tile, or by the relaxation where cells are flat. Sheets come from a
stack, so the footprint follows the tallest open system.

Each row is the median of 196 runs on 98 one-core machines, the variants in turn on each:

| Stages, diagnostics and divergence | ns | Commit |
| --- | --- | --- |
| Each plane first copied into scratch, for constant strides | 21.3 | 03b65a3 |
| The first stage reads main memory; the stages share a list of lines to prefetch | 20.1 | 1a6f54f |
| The same with no prefetching | 20.0 | |
| The first stage prefetches two rows ahead | 18.8 | |
| **The first stage prefetches its own next plane** | **18.4** | 5467556 |
| The second row with no excess | 17.1 | |
| The second row with no excess, and pointwise relaxation | 15.1 | |

The list had been 0.1.0's best idea for prefetching. Here it did nothing, since the later stages do not
run while a system is open, which is just when memory is slow.

I had expected the second-level cache to matter most, and sized tiles for it. It does not. On one core,
depths of 30, 24, 18, 14 and 10 rows took about 17, 19, 19, 19 and 21: the repeated rows cost more than the
third-level cache does. 46 rows were 1.5% faster than 30, and take half as much memory again. On 32 threads
of a Zen 3, depths of 46, 30, 16 and 8 took 370, 360, 358 and 378 ms. So 30 it is.

## The roofline

On the median one-core machine of 96, in ms a step for 4.4 million points, of 287 that it was busy:

| Phase | Measured | Floor | What sets the floor |
| --- | --- | --- | --- |
| The network's own work for 13.4 MB each way | 129 | 129 | 9.6 ns a byte, outside the program |
| Stages | About 85 | 41 | 75 vector operations a stage for 8 cells: 2.6 ns a stage in the cache, with a fifth to a quarter repeated |
| The solve | About 35 | | [upright-solve.md](upright-solve.md) |
| Correction | 13 | 13 | 80 bytes a point at 27 GB/s |
| Coding 2.4 million ghosts, both ends | About 20 | 8 | A cache miss for each row of a face across x |
| Statistics | 5 | | |

The stages are the one phase with over a tenth of the step to gain. A third of their excess is the joined
planes, and the rest is passes that the old loop had fused or did not need: the relaxation's divergence
(1.1 ns), the flags for the excess (0.3), the drift (0.3), and storing the result (1.5).

**A step is not the median machine's, though.** It took 510 to 630 ms. In traces of every rank, the last to
reach the solve had waited only 20 to 40 ms in that step, and was nearly always one of two or three machines
that ran at half speed for a minute. I had blamed the solve's four rounds of messages, and wake-ups of idle
virtual processors. An idle-priority spinner on each machine changed nothing (574 ms, between 630 and 551),
nor did 1, 2 or 8 messages a face (564; 630 and 551; 635). Only less work, or swapping those machines, helps.

## What was lost

On one machine this is no faster than 0.1.0, and on one core it is slower; [performance](../docs/performance.md)
has the figures. A block of 256 x 128 x 128 repeats 25 to 30% of its stages in margins that 0.1.0 did not need,
and at Re_tau 180 nearly every plane was joined, until lines became conditional ([long-step.md](long-step.md)). On a Zen 3, whose 16 vector registers spill,
the stages took 150 to 175 ms there against 92, and still 135 to 160 with no excess and no lines.

Not built, in the order in which I would try them:

| Idea | Would save |
| --- | --- |
| Tiles that hand their margins to the next in z, in place of repeating them | About 10% of the stages |
| A band that follows the step in hand. It is sized for the longest, which can be twice as long | About 2 ns there |
| The correction folded into the next step's first stage | 56 of about 250 bytes a point of memory traffic |

## Hiding the halo

On 12 machines of 8 cores a step was at first 1.37 times dearer than 0.1.0's (0.57 s against 0.42), for equal processor time and fewer bytes.
There the link is the limit and not the core: 39 MB take about 200 ms, and nothing ran meanwhile, where 0.1.0 hid its halos behind the waves. I had
designed for one core, on which bytes and arithmetic cannot overlap.

Now the halo is left in flight at the end of a step, unless statistics or records will read it. With several threads the faces across x go first.
The next step sweeps the tiles that touch no edge, then those that touch only an edge in x, then thin tiles along the edges in z. No bit changes.
On four namespaces of four threads at 900 Mbit/s, 512 x 128 x 540, in turn: 233, 270 and 286 ms before, and 187, 208 and 179 after. The wait fell from
72 ms to 29.

## Sums that do not depend on threads

Tiles must shrink when there are many threads and a small block, but sums must keep their bits. So cuts in x
depend on the block alone, and sums are kept for each pair of rows. It costs about 0.1 ns.
