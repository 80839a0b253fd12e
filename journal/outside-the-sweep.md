# A rank's work outside the stages

## The problem

On 200 separate machines the median one was busy for 191 ms a step, and 93 of them were not the stages: 38 for the correction and coding, 14 for decoding and 39 for the solve. The aim was to cut that by a third.
**It fell by 5 to 7%, and by a few more with the checks.** This entry has what was kept, and the larger number of things that lost.

**Method.** 2 x 2 ranks in mixed precision, from a synthetic start, with AVX2 forced unless it says otherwise. The machine was a virtual Intel Emerald Rapids whose other cores were compiling, with a load of 20 to 150.
Two builds ran at once on the same four cores under `perf`, so both met the same neighbours. Equal code then reads within about 3% for a group of functions. Nothing here ran on a cluster, or on an AMD processor.

## The floors

One of these cores ran at 2.3 GHz, and gave 4.1 multiply-adds of eight floats a ns, 8.2 empty instructions a ns, and 10.8 GB/s from memory. Writing back what had been read cost nothing more.
A pass over one array of a pencil of 96 x 512 x 90 is 4.7 bytes a point, or 0.44 ns. Real loops reached about 5 instructions a ns.

| ns a point, in 0.5.0 | Measured | Memory's floor | Instructions' floor, at 8.2 a ns | Instructions for eight points |
| --- | --- | --- | --- | --- |
| The correction | 3.7 | 2.6 | 1.3 | 128, of which 83 are needed |
| Encoding; decoding | 1.8; 1.9 | 0; 0.4 | 0.5 each | About 30 each are needed |
| The transforms, both ways | 4.5 | 0.9 | 2.1 | 106 in the butterflies, and 32 around them |
| The traces; the sweep | 1.3; 1.1 | 0.44 each | 0.25; 0.2 | 17; 14 |
| The modes | 0.9 | 0 | 0.7, by multiply-adds | 47 |
| Corners, joins and their coding | 1.2 | | | |

So no phase is more than 1.5 ns above its floor, in a step of 55. There was no one bottleneck to follow.

## What was kept

The flow has the same bits after each of these.

| Change | By itself, ns a point |
| --- | --- |
| A face across x is moved by transposes of four layers. Each line is coded by a small function of its own, with one pointer to its history. AVX2 takes prefix sums without tables | Encoding 1.79 to 1.61, and decoding 1.95 to 1.67 |
| The transforms sum the spectrum's bits as they write or read it, and `bit_sum` takes four vectors at a time | All sums of floats 1.42 to 1.01 |
| The transforms call nothing that is local to their file (see below) | The two functions that stalled, 0.43 to 0.12 |
| The transposed product with the modes steps a pointer, and fetches the next rows' entries | 0.53 to 0.39. On the full-size pencil both products took 1.8, and now 1.35 |
| Amplitudes are rounded by adding 1.5 x 2^52 where they are small enough | 0.27 to 0.17 |

The first row was timed by itself. The others were timed in one build, and each is read from the functions that it changed.

| One run each | These phases, without checks: 0.5.0; now | A whole step over 0.5.0's, with the new sweep as it then was |
| --- | --- | --- |
| Pencils of 96 x 512 x 90, with a stretch of 2.4 | 20.0; 18.9 | 0.91 |
| The same, beside three programs that only update memory | 20.7; 19.2 | 0.92 |
| With AVX-512 | 16.6; 15.8 | 1.03 |
| In double | 38.6; 36.2 | 0.96 |
| On a natural grid | 21.0; 19.6 | 0.86 |
| Pencils of 128 x 1408 x 138 | 22.6; 21.2 | 0.90 |

**A stall that only Intel has.** Two functions that only pass on their arguments took 160 ns a call. GCC 12 leaves out `vzeroupper` before a call to a local function whose registers it knows, and afterwards
believes that the upper halves are clean. The next instruction without AVX then waits for the processor to save them. Flattening the caller cures it. So does `-fno-ipa-ra`, which put 20 more `vzeroupper` into that one file,
and was not timed.

## What lost

**The transform back inside the correction** ("Transform each plane of phi back just before the correction reads it"). It spares one of the eleven passes that read memory outside the stages. The transform could also
fetch the velocity while it computes, so I expected to save 1.1 ns, and 1.6 with AVX-512. These are the correction, the transforms and the checks together, on a lone pencil, with all four variants at once on one core:

| ns a point | Apart | Fused | Fetching u too | And most of v |
| --- | --- | --- | --- | --- |
| 96 x 90, AVX2, on two cores | 10.71, 10.56 | 10.57, 10.45 | 11.03, 10.54 | 10.95, 10.94 |
| 96 x 90, AVX-512 | 8.50 | 8.33 | 8.49 | 8.50 |
| 128 x 138, AVX2 | 12.10 | 12.26 | 12.42 | 12.58 |

Whatever the correction saved, the butterflies lost: they stall on the fetches themselves, which come in bursts of 20 lines. Fusing also takes a quarter off the solve behind which the totals travel. So it was undone.
It may yet win where all cores saturate the memory, or on AMD's processors. Neither was tried.

**The correction as two loops,** one for the velocity and one for the pressure ("Keep the correction in two loops, as a patch"). I first read equal times with 8 planes and with 512, and concluded that the kernel was bound by its instructions. **That was wrong:** eight planes
already leave the second cache, and the third is as slow as memory here. These are ns a point for the kernel alone, with both versions at once on one core, four times over:

| | One plane, over and over | 1,024 planes |
| --- | --- | --- |
| AVX2: one loop of 128 instructions; two loops of 107 | 3.0 to 3.1; 2.9 to 3.2 | 4.1 to 4.4; 4.6 to 4.9 |
| AVX-512 | 1.8 to 2.0; 2.0 to 2.5 | 3.8 to 4.4; 3.9 to 4.6 |

Fewer instructions gained nothing even in the cache, and I do not know why. From memory the short loop asks for more than a core can fetch, while the long one leaves it idle.
Keeping one loop, with its weights as operands and six sums in place of eight, gave 119 instructions, and was not timed.

**Fetching in the solves in y.** They take 0.5 ns each with 16 planes, 1.1 with 512 and 1.6 with 1,408, as a slice and its faces leave the second cache. Each figure is the median of four runs' best solves:

| The traces; the sweep | 512 planes | 1,408 planes |
| --- | --- | --- |
| As it is | 1.15; 1.01 | 1.58; 1.58 |
| Substitution fetches its own quads six planes ahead | 1.19; 1.02 | 1.67; 1.37 |
| That, with the faces, and all into the first cache | 1.27; 1.05 | 1.63; 1.43 |
| Its own quads, the faces, and half of the next slice | 1.17; 1.05 | 1.56; 1.42 |
| 16 planes ahead, with the faces | 1.16; 1.02 | 1.50; 1.52 |
| The source past the second cache | 1.46; 2.75 | 1.47; 2.06 |

The best saves 0.2 ns on the large pencil, which is 0.4% of its step, and nothing on the small one. It was left out.

## Not built

| | Estimated gain, ns a point |
| --- | --- |
| Transforms without twiddles where the factors are coprime, as for 90 and 140 | 0.5 |
| The correction's guess as one stencil, and its gusts with shared products. That changes bits | 0.5, unless it fails as the two loops did |
| Skipping the empty half of the last group of wavenumbers, which 138 cells leave | 0.5 on the full-size pencil |
| A bias in place of folded signs in the bit streams | 0.3. Saves now store those streams |
| Coarser corners in the halo | 4% of the bytes |
| p's first ghosts from phi | 7% of the bytes. But the two ends hold different bits of phi, so they could not make the same prediction |

No fewer bytes are sent than in 0.5.0.

## Threads

One rank of four threads took 58.8 ns a point of processor time, and four ranks of one thread 68.4, at once on the same cores and grid. The stages' kernels took 19.9 and 19.2. The ranks pay for coding, traces and joins.
Those cores were shared, so **this says nothing of time spent waiting,** and nothing was run with more than four threads.

A loop's tasks used to come from one counter, so a plane went to any thread. Now each thread begins with its own share, and then helps the others. So the transforms and the correction give a thread mostly the same planes in every step.
The machine had one socket, and no gain was measured. **That does not yet keep a thread to its own memory.** A tile of the stages and a stack of the solve both run through every plane, a huge page holds many planes, and pages
are first touched by whoever fills them. Only a rank for each socket keeps memory local.

With several threads, the faces across z used to wait for those across x. They now wait only if some tile can begin without them. That was not timed.
