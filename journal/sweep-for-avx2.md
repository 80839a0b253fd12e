# The sweep, for sixteen registers

## The problem

The separate machines have AVX2, and a lone pencil's stages took them 89 ms of 125. The sweep had been tuned with AVX-512. With AVX2 a stage's loop had 175 to 188 instructions and about 100 loads,
half of them from the stack. Delivery had 101 and the measures 69, since each sum took two registers. Also, whoever wrote into a sheet after the stage's kernel had to tell `TileSweep`, or a sound machine got a strike.

The aim was a whole step at 0.75 of 0.5.0's on a natural grid and on the full-size pencil, and 0.67 on thin wall cells. **The sweep itself reached 0.85, 0.74 and 0.91, so the aim is missed.**

**Method.** Unless it says otherwise, a figure is from 96 separate machines, each of which ran every variant once in a random order, on one core with AVX2 forced. They were AMD EPYC with 1 MB of L2.
It is the mean time in ms of a step's stages, split by `perf`. One machine's ratio scatters from 0.6 to 1.15, and the mean of 96 repeats to about 2%.
The pencil is 96 x 512 x 90 in mixed precision at Re_tau 1000, from a field at time 4, with a dt of 0.011. *Thin* has a stretch of 2.4. The full-size one is 128 x 1408 x 138, a few steps after a `synthetic` start.

## Each change

| Natural grid; each row has those above it | Stages' loops | The whole sweep | Over the row above |
| --- | --- | --- | --- |
| 0.5.0 | 56.4 | 86.5 | |
| A ledger, and inputs copied into packed sheets. The same bits | 59.0 | 99.9 | 1.15 |
| Kernels written for sixteen registers | 44.7 | 76.4 | 0.77 |
| A trimmed search, elimination and copy | 44.4 | 74.4 | 0.97 |
| A patch as one long row, unrolled twice | 42.6 | 72.3 | 0.97 |
| The copy fetches into the first cache | 43.1 | 73.1 | 1.0; on a Xeon, the copy and the guesses 0.82 |

**The ledger.** A sheet is now a pointer to constants. Only a kernel's `Writer` or the `Ledger` can change it, and both keep the sum. So terms and scalars need no pass for their bits.

**The copy.** Each input goes into a sheet before its first use, and is checked on the way. All three stages then read alike, from slots a constant distance apart. A row is a whole number of the running vectors:
13 for 96 cells with AVX2, where it was 14. With AVX-512 it saves no vector, and the tile's own cells are no longer aligned. That is why **AVX-512 gains nothing** (58.4 against 58.6). A third of the first change's loss was delivery, which summed its rows again.

**The kernels.** All weights are in units of the one for advection in x, and u and w share parts of theirs. The terms go edge by edge, in an order that empty `asm` statements hold, so nothing is spilt.
The second stage relaxes its pressure on the way, and hands a cell's pressure and divergence to the next by a shuffle. A sum has 32 bytes of lanes at every width.

| AVX2, instructions for a vector | 0.5.0 | Now |
| --- | --- | --- |
| Stages 1, 2 and 3 | 188, 175, 182 | 129, 150, 150 |
| Their loads | 105, 96, 99 | 61, 69, 68 |
| The guesses; the relaxation | In stage 1; about 18 | 32; in stage 2 |
| Measures; drift; delivery | 69; 29; 101 | 48; 24; 68 |
| A scalar's stages | About 45 | 35, 40, 40 |

The middle column's last three rows were counted after the first change, which left those loops as they were.

**Flags by chunk.** An excess is flagged for 32 bytes with AVX2, where it was 64. So which lines share a flag now depends on the width, and such a line lost the sign of a zero. Flushing makes negative zeros in faint fields.
I found that by reading, after it had passed every test of the same bits. `Implicit.ALineWithNoExcessHasTheSameBitsInAChunkThatHasOne` now holds it.

**Tiles.** A slot may hold 1,370 cache lines, where it held 675, so the full-size pencil is one tile. [That was undone](sheets-in-the-cache.md). With threads, thin tiles along the edges left most of them idle for a tenth of the sweep, by a count of rows.
They are now made only where they cost under 5%.

## The phases beside their floors

ns a point. A floor is the counted vector operations at the rate of instructions that the stages reach there, 6.2 a ns. So it is that of these machines, whose cores are shared. The bytes are 43 a point, or 2 ns at 20 GB/s.

| | Natural: 0.5.0 | Now | Full-size: 0.5.0 | Now | Thin: 0.5.0 | Now | Floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The stages' loops | 12.8 | 9.7 | 13.1 | 9.1 | 13.3 | 11.0 | 6.5 |
| Copy and guesses | | 1.6 | | 1.4 | | 2.4 | 0.5 |
| Relaxation and drift | 0.9 | 0.4 | 0.9 | 0.4 | 1.0 | 0.4 | 0.2 |
| The search | 0.8 | 0.7 | 0.4 | 0.3 | 1.5 | 1.2 | 0.1 to 0.8 |
| Elimination and substitution | 0.0 | 0.1 | 0.0 | 0.0 | 4.7 | 4.5 | About 2 on thin cells |
| Measures and bends | 1.3 | 1.1 | 1.2 | 0.9 | 1.4 | 1.2 | 0.8 |
| Delivery | 1.9 | 1.4 | 2.0 | 1.4 | 1.9 | 1.4 | 0.9 |
| Checks, with those of the solve and the halo | 1.3 | 0.8 | 1.3 | 0.6 | 1.5 | 0.9 | |
| Weights, totals and the schedule | 0.6 | 0.6 | 0.6 | 0.3 | 0.7 | 0.7 | |
| **All** | 19.6 | 16.5 | 19.5 | 14.5 | 26.0 | 23.7 | 9 to 12 |

On 192 x 256 x 96 cells a whole step took 1.35 of a plain one with a scalar, or 1.28 for the median step, and 1.10 over a sinusoid. The aims were 1.25 and 1.2.

## A whole step, on a Xeon

These are a step's processor time over 0.5.0's, with that day's changes to the correction, the coder and the solve. The two builds ran at once on four cores, once, under a load of 220 on 32. So the caches were far colder than in use.

| Pencils of 96 x 512 x 90 | |
| --- | --- |
| 2 x 2 with AVX2: natural; thin | 0.87; 0.87 |
| One with AVX2, natural, in double | 0.97 |
| The four as one rank of four threads | 0.96, with the threads' waiting |
| One with AVX-512, thin | **1.11**, and 1.02 and 1.16 in two profiles |

**So with AVX-512 on that processor the sweep has lost.** The copy and the guesses take 4.1 ns a point there, at the speed of its slow third cache, and the other passes save about 3. Neighbours in x by shuffles changed nothing, and fetching the sheets that the copy writes gained under 2%, which is within the noise.
The cure would be to let the first stage read main memory again, or to copy a few rows at a time just ahead of it. Neither was built.

## What lost

**Strips at the walls** ("Sweep the walls' layers in strips"). The layers went up a few rows at a time, and each level kept its last rows in a ring, so nothing was computed twice and no sheet waited in main memory.
The cuts in y followed the last steps' fast cells, and rows in which a system crossed one were swept again. It had every term, and the same bits. A trial with AVX-512 had taken 0.70 of the sweep.
[On the separate machines](trials-on-separate-machines.md) it was slower than 0.5.0.

I had believed that waiting sheets were most of what thin cells cost. They add only 6 ms to the stages' loops, and the substitution is 7. The excess's own arithmetic is 13. In strips the copy, the guesses and the delivery took 27 ms against 16,
since memory then comes in runs of 2 KB. The schedule took 10 against 3. Even with that for nothing, strips would have lost.

| Not kept | Why |
| --- | --- |
| Two tiles, in place of one | 1.08 there; 0.96 on a Xeon. Their sheets did not quite fit in 1 MB |
| No fetching by the stages | 1.04: the copy and the guesses take 10.8 ms against 6.5 |
| Measures, drift or the search in the stages' loops | Counted, and not built. With sixteen registers their sums live in memory and need masks: 41 instructions against 43, 14 against 18, and 2 against 3 |
| One index for all of a stage's lines | GCC then spends 21 instructions on addresses, against 14 for a pointer each |
| Reading a neighbour from memory for both of its uses | As many instructions, and seven more loads |

## Left

- With AVX-512 the stages' loops take 31.5 ms for 0.54 of the vectors. So I infer that about 18 of their 43 ms go by bytes, and not by instructions. The sheets in use take 1.9 MB. Letting the stages take turns every few rows would keep
  more in the second cache, but a plane's implicit part is known only after its whole search.
- An excess takes about 300 instructions for a vector, of which 100 are scalar. Rooms that the search has already found to be full would spare 60.
- A thread's tile is whole in y, while every other pass shares out planes. So threads do not keep to the pages that they first touched, and a machine with several sockets still does better with a worker for each.
