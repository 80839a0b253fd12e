# Fewer bytes in a step

## The problem

On separate one-core machines [the tunnel costs about as much as the solver](losses-on-separate-machines.md). A pencil of 96 x 512 x 90 in mixed precision sent 2.68 MB a step: 1.95 of faces,
0.17 of corners, 0.42 of the solve's joins, and the rest in sums and the codes' heads. The aim was a third less, at the same accuracy and in less time.
**The bytes fell by a fifth to a quarter, and the coder became slower.** The divergence beside a cut fell by half.

**Method.** Bytes are exact, and are one rank's of 2 x 2. Field A has 192 x 512 x 180 cells of 6.5 by 4.4 wall units on a natural grid at Re_tau 1000, at time 10.5 after a synthetic start.
Field B has 128 x 1408 x 96 of the cells of `retau5200.toml`, at time 0.83, so it is still a start. Predictors were tried in numpy, on the coder's own misses.

## A divergence that had grown

A run of 71 million points ended with a `max_divergence` of 4e-3, where 0.5.0 had 2e-4. I guessed at a short last step, or at phi's rounding over the thinnest cell. **Both were wrong.**
A job does not shorten its last step, and phi was only 3e-4. In A's start the divergence was 1e-5 everywhere but in a block's *last* cell before a cut, where it reached 1.8e-3, at 10 to 30 wall units.

That cell sees the difference between the block's own copy of its far face and the owner's. The copy is made from rounded ghosts, and layer n reaches it as the local Courant number to about the power n.
The outer layers' bits had been chosen by rms errors with the old step. With a step 1.7 times as long, the outer layers of the velocity *across* the cut, which were 5 to 9 bits coarser, ruled in every burst.
So it was the rounding, of about 1e-5 of the bulk velocity in single cells, and the next projection removes it. No result was wrong. [Those layers are now finer](#bits-for-each-layer). The large run was not repeated.

## The floor

These are the bits for one place on a far face, summed over its 13 lines, with weights fitted by least squares in four bands of A. They leave out the lines' ends and the messages' first planes.

| Prediction | A width for each 16 | Rice's code |
| --- | --- | --- |
| The planes below and the nearer layers, as before but fitted | 78 | 69 |
| And the last step's values, 24 more weights | 63 | 54 |
| And both shifted along the line, about 100 weights | 58 | 49 |

About 60 more neighbours in space alone, among them the cells before in the line, gained 6 bits, and other fields nothing. I had expected the rounding's noise to hide the last step, since two bits fewer had saved only one.
It does not. So linear prediction can take off about 37%. The coder now has about 57 in those terms.

## What was kept

| Change, each on top of the last | KB a step, on A | The ghosts' bits |
| --- | --- | --- |
| Before | 2,677 | |
| Rice's code, with a width for each 16 | 2,469 | The same |
| A second prediction, from the last step's misses | 2,119 | The same |
| A width for each 32, and lower orders in the first prediction, both for speed | 2,135 | The same |
| A plane of zeros takes the coarsest quantum | About 2,080 | The same |
| Bits for each layer, and three fewer in corners | 64 less | Changed |
| Two bits fewer in the joins | 58 less | |

| KB a step | Before | Now | |
| --- | --- | --- | --- |
| A, six steps of 0.0096 | 2,601 | 1,961 | -25% |
| A's start, steps 6 to 50 | 2,865 | 2,218 | -23% |
| B, six steps of 0.0024 | 4,698 | 3,749 | -20% |
| `bench` on A's grid, over a start's first 22 steps | 3,317 | 2,542 | -23% |

**Rice's code.** I had thought that each lane needs its own width, and so [uneven streams](ghost-coding.md#prediction). But the best width for a group did as well, 428 KB against 430 to 490 on one face. So the low bits use
the old streams, and the high parts go in unary, a level at a time. `pext` would do that in few instructions, but is very slow before Zen 3. Tables do it with AVX2, and one instruction with VBMI2.

**The last step.** Its *misses* make far better clues than its values: five weights serve, a byte is enough for each, and 16 bits for a miss. The sender fits them on every sixteenth plane, so they follow the step, the height and the flow.

| Clues: bits for a place on a face across x; across z | |
| --- | --- |
| None | 70.9; 69.6 |
| The last step's miss in the same cell | 62.9; 61.7 |
| And in the two beside it | 61.9; 58.8 |
| **And both steps' in the cell below** | 59.9; 57.0 |
| And the neighbouring layers' | 59.3; 57.1 |
| The five, and the step before the last | 58.3; 55.8 |
| 37 clues | 55.0; 53.1 |

The journal had feared a special case after a restore. There is none, since only the code depends on the past, and both ends begin with zeros. But **I missed a takeover:** a successor decodes copies of messages whose
forerunners it never saw. That change landed minutes before mine, and for twenty minutes its test hung in mixed precision. Now every rank forgets at a takeover's two rests.
The kept misses take 4 bytes for each ghost, about 2.5% of a solver's memory, and each plane of them has a sum.

**Two ends with different pasts** each found their own sums right, so the receiver took wrong ghosts in silence. No path is known to part them now, but the takeover had been one. So a message ends with a digest
of its planes' sums, from before and after it. That takes the spare half of the count of rows, and two multiplications a plane. A receiver that finds another digest treats the message as damaged, since either end may be at fault.
The sum from after also covers a flip in the weights or the clues while they are in use, unless it changes only a large miss's low bits.

A plane's own sum is checked inside a task, and the threads' pool allowed no exception there. With several threads a finding ended the process, or unwound a stack that other threads were using. The pool now passes it on.

**Zeros.** v's first six faces at a wall travel as zeros. Their quantum was the least float, so continuity missed each by 32 bits. That had been so since mixed precision began.

### Bits for each layer

I rounded each of the 50 lines alone to 7 to 12 bits, for six steps of A. Their shares of the velocity's error ranged from 2^-1.4 to 2^-5.7 in rms. By height they were within a bit of each other, so **bits by height were not built.**
A search with a model of the bytes then gave the table in `ghost_rounding.cpp`, and I made the far normal velocity's outer layers a bit finer still. That costs nothing, since v is predicted from it.

| Mixed less double after 30 steps, rms | u | v | w | p | u, v and w at the wall | Mean `max_divergence` |
| --- | --- | --- | --- | --- | --- | --- |
| A: half dt, for scale | 6.8e-5 | 7.7e-5 | 8.0e-5 | 4.5e-5 | 2.3e-6, 2.0e-8, 2.2e-6 | |
| Before | 1.25e-8 | 9.4e-9 | 1.07e-8 | 2.7e-8 | 1.3e-9, 1.3e-11, 9.1e-10 | 9.4e-4 |
| Now | 1.22e-8 | 7.5e-9 | 1.04e-8 | 2.6e-8 | 9.0e-10, 8.3e-12, 5.7e-10 | 4.4e-4 |
| B: half dt | 7.3e-5 | 4.9e-5 | 6.2e-5 | 2.5e-5 | 5.6e-6, 5.7e-8, 6.2e-6 | |
| Before | 7.5e-9 | 5.9e-9 | 7.0e-9 | 6.6e-7 | 2.2e-9, 1.7e-11, 1.0e-9 | 2.2e-3 |
| Now | 7.4e-9 | 4.6e-9 | 6.1e-9 | 8.7e-8 | 1.7e-9, 1.6e-11, 8.4e-10 | 1.2e-3 |

p's error is mostly its one longest wave, so single samples differ sixfold. The source that drives it, the divergence at the cuts weighted by volume, fell to 0.56 on A and 0.71 on B. In A's start the largest
divergence fell from 1.85e-3 to 7.1e-4. Double, small grids and replays of old formats round as before.

The table was then tried on flows that it was not fitted to, with `step_difference` on 2 x 2 ranks and 4.3 million cells, for 10 steps from 15 after a synthetic start. Each is mixed less double in rms, with the old bits and the new.

| `re_bulk` | u | v | w | p | A scalar |
| --- | --- | --- | --- | --- | --- |
| 20,000, with walls that slide in z at 0.8 | 8.1e-9, 6.9e-9 | 6.9e-9, 4.8e-9 | 7.4e-9, 5.1e-9 | 2.3e-7, 3.3e-8 | 1.6e-10, 1.4e-10 |
| 20,000, in the walls' frame | 7.3e-9, 6.8e-9 | 5.6e-9, 4.8e-9 | 5.2e-9, 5.0e-9 | 3.0e-7, 8.6e-8 | |
| 2,800 | 8.6e-9, 8.6e-9 | 4.3e-9, 4.0e-9 | 5.1e-9, 5.0e-9 | 1.4e-8, 1.1e-8 | 1.7e-9, 1.7e-9 |
| 1,500, with those sliding walls | 9.3e-9, 9.3e-9 | 4.5e-9, 4.5e-9 | 5.7e-9, 5.6e-9 | 6.6e-8, 4.2e-8 | |

## Time

These are ms of the coder at both ends, for one rank and step, by `perf`. The two builds ran that `bench` at once on the same four cores of a busy Intel Xeon, three times.

| | Before | Now |
| --- | --- | --- |
| AVX-512 | 12.7, 13.1, 12.5 | 17.2, 18.0, 18.2 |
| AVX2 | 14.6, 14.3, 13.5 | 20.5, 23.3, 21.2 |

So the coder spends 5 ms, or 7.5 with AVX2, to save 0.65 to 0.78 MB. At 10 ns a byte that is a gain of 2 ms, or none with AVX2. On the 192 machines the kernel and the tunnel took about 20 ns for each byte of
steps and saves, which would make it 7 to 10 ms. **On one machine it is a loss of about 3% of a step.**

| On 192 separate machines, two pairs in turn | The old coder | The new |
| --- | --- | --- |
| MB a step | 2.73 | 2.15 |
| A median machine's busy time, ms | 165 to 168 | 166 to 170 |
| A step, ms | 528, 610 | 502, 561 |

So the busy time is level, and both pairs' steps were shorter, by 5% and 8%. The runs of one build differ by more than that, so two pairs do not fix the gain's size.

My first Rice's code took 107 instructions for 16 values, and the whole coder 1.75 times its old time. Sharing a width between two groups, and VBMI2, took a third off that part.

## Not built

| | Would save |
| --- | --- |
| One bit fewer everywhere. It would reach the third, but double the rounding's error | About 150 KB, by estimate |
| Three bits fewer in the joins. It raised w's error at the wall by a third on B | 29 KB more |
| Rice's code for the joins, which take 14 bits a value | 25 KB |
| The step before the last, as a sixth clue | 40 KB, for twice the memory |
| Exponents as changes among the high parts | 13 KB |
| One value on a cut for both sides. The owner would have to send its face between the sweep and the solve | The pressure's noise, but only the bytes that the velocity's error could spare |
| Fetching the next plane of the correction while the encoder computes | Up to 4 ms, by estimate |
