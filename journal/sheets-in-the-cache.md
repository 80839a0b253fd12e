# Keeping the sheets in the cache

## The problem

Against 0.5.0 a step took 0.75 to 0.90 on four cores, but 0.92 to 1.00 with all 32 at work. The separate machines that set a job's pace are as crowded, and their stages take three times the median's.
I expected to find passes over the main arrays that could go. **I found none worth its price. The loss was in the scratch:** a thread's sheets took 2.0 to 3.8 MB, and spilt from the last cache.

**Method.** Unless it says otherwise, a figure is ns a point of processor time by `perf`, on a virtual Xeon with 2 MB of L2 whose other cores were busy. The builds ran at once on one core, for about 10 s, and on two cores
for each width. Equal code then reads within 1% for a step, and 5% for a kernel. The flow is in mixed precision on a natural grid, shortly after a `synthetic` start. *Small* is 96 x 512 x 90 cells, and *large* has the planes of the full-size pencil, 128 x 138.

## The passes beside their floors

One pass over an array of the small pencil moves 5 bytes a point, with its ghosts. A core of that Xeon reads 10 GB/s, so it takes 0.5 ns. The core runs 6 instructions a ns while its other thread is busy, and 11 while it is not.

| AVX2, on 2 x 2 small pencils, before | Arrays read; written | Memory's floor | Instructions for 8 points | Their floor, at 6 a ns | Measured |
| --- | --- | --- | --- | --- | --- |
| The copy and the guesses | 5; 0 | 2.5, behind the stages | 65 | 1.4 | 2.8 |
| The stages' loops | | | 480 | 10.0 | 12.2 |
| Search, measures, drift and bends | | | 130 | 2.7 | 3.4 |
| Delivery | 0; 4 | 1.5 | 82 | 1.7 | 2.9 |
| The solve | 4; 3 | 2.0 | | | About 7.5 |
| The correction | 6; 4 | 3.0 | 140 | 2.9 | 3.6 |
| Coding the halo, both ways | About 1; 1 | 0.5 | | | 3.3 |

That is about 28 passes, or 140 bytes a point. The sheets were 45 slots, of which a plane's kernels read 75 and write 15. So sheets that spill move more than all the arrays.

A stage by itself took as long from the second cache as from the first: 17 to 30 ns a vector with AVX2, and 22 to 38 with AVX-512, as the core's other thread came and went. From the third cache AVX2 lost 6%, and AVX-512 45%.

## What was kept

| Each by itself, a lone pencil's step | AVX2 | AVX-512 |
| --- | --- | --- |
| Sheets are released as soon as they are read: small; large | 0.98; 0.98 | 0.93; 0.96 |
| A stage's result takes the place of its older level: small | 0.99 | 0.98 |
| Tiles of a megabyte: small; large | 1.00; 0.99 | 0.99; 0.95 |
| The same with planes of 192 x 96: plain; with a scalar | 0.96; 0.92 | 0.86; 0.85 |
| The delivery stores a whole cache line of one array at a time | 0.98; its own time 0.80 | 1.00 |
| The correction in about 94 instructions, where it had 128, and a shorter loop for the guesses | 1.00 | 1.00 |
| A rim is summed side by side; a scalar is fetched ahead of its shift | 0.1 ns each | The same |

**Sheets a plane late.** The pool hands out the sheet that it got last, which was meant to be a warm one. But each level kept its last plane in case an implicit system should look down at it. So the sheet on top had
rested for a whole round, and every kernel wrote to cold lines. A system's first plane has no excess on its lower side, so it can do without. The search now comes before the explicit part, which then knows whether it may
write in place. That leaves 36 slots, and the bits are the same.

**Tiles.** [The last trial](sweep-for-avx2.md) had doubled their depth, since two tiles took 1.08 of one on the mean separate machine. **That was the wrong machine to ask.** These are a quiet 32-core AMD EPYC with 512 KB of L2, on 8 x 4 ranks,
with the 45 slots. Each is the median ms of a step, and the mean of its stages, for three runs in turn ("Keep a trial of the tiles' depth on 32 cores").

| Tiles in a pencil | Sheets, MB | Step | Stages |
| --- | --- | --- | --- |
| Small: 1 | 2.0 | 303, 328, 298 | 121, 139, 101 |
| 2 | 1.1 | 288, 276, 265 | 101, 103, 96 |
| 3 | 0.7 | 282, 276, 250 | 106, 104, 95 |
| 1, with no fetching by the stages | 2.0 | 282, 304, 320 | 106, 121, 129 |
| Large, with 512 planes: 1 | 3.8 | 957, 691, 800 | 513, 276, 330 |
| 2 | 2.0 | 610, 486, 629 | 235, 190, 269 |
| 4 | 1.1 | 488, 532, 544 | 188, 200, 205 |

So the sheets get a megabyte, which scalars share. A tile keeps at least 24 rows. With rows of 384 cells, tiles of 40, 30, 20 and 12 rows took 35.8, 34.9, 35.9 and 37.6 ns with AVX2, and 26.3, 25.6, 24.6 and 25.5 with AVX-512.
An idle machine with a large cache may lose a few percent, but no job waits for such a one.

**The correction** gains nothing on this Xeon, where it was and is at memory's floor. That is why [two shorter loops](outside-the-sweep.md) had gained nothing either. On the 32 cores it moves about 115 GB/s.
The shorter loop should gain where memory is quick, but was not timed by itself on such a machine.

## Together

Processor time of a step on that Xeon, under a load of 65 on 32 cores, with the three builds at once, three times. *Before* is c2ecf2a0, and *large* has 512 planes. **The aims against 0.5.0 were 0.75, and 0.67 on thin cells, and are missed here.**

| | A lone pencil, over before | Over 0.5.0 | 2 x 2 ranks, over before | Over 0.5.0 |
| --- | --- | --- | --- | --- |
| Small, AVX2 | 0.95 to 0.97 | 0.83 | 1.01 to 1.04 | 0.85 to 0.88 |
| AVX-512 | 0.88 to 0.92 | 0.80 to 0.89 | 0.92 to 0.98 | 0.91 to 0.92 |
| Large, AVX2 | 0.92 to 0.93 | 0.81 to 0.86 | 0.93 to 1.01 | 0.85 to 0.89 |
| AVX-512 | 0.80 to 0.82 | 0.91 to 0.92 | 0.84 to 0.88 | 0.90 to 0.95 |
| Thin cells, AVX2 | 0.97 to 0.99 | 0.87 to 0.91 | 0.96 to 1.02 | 0.91 to 0.96 |
| AVX-512 | 0.92 to 0.95 | 0.98 to 0.99 | 0.94 to 0.97 | 1.01 to 1.02 |

The ranks also have that day's closer coding of the halo, which sends fewer bytes for about 2 ns a point more.

## What lost

| Tried | Result |
| --- | --- |
| Only the last two stages fetch, so that what they fetch is fresher | The copy is no quicker. The first stage gains 0.4 ns with AVX-512, and the others lose it |
| The copy does not fetch into the first cache | Its time 1.1 |
| Sums with 64 bytes of lanes, which spares AVX-512 its halves | Measures, drift and delivery 1.00 |
| `-fno-ipa-ra` for the stages, the copy, the delivery and the correction | Not one more `vzeroupper` in those files, and the same time |
| The sheets on huge pages | They already are |

**Folding the cell's own part of the pressure's curvature into the weight of p** spared two instructions, and passed every test. But that weight varies with height, so its rounding turned the pressure's mean into a gradient in y.
`step_difference` showed it: after six steps in mixed precision, u at the wall was 2.6e-9 from double's, where it had been 1.0e-9. With differences again it is 0.95e-9, and `PressureGuess` has a test of it.

Two trials gave wrong values on purpose, to bound a gain. Aligned loads would take 0.25 ns off the measures and the drift, and so would reading from the first cache. Neither was built.

## Counted, and not built

**The correction in the next sweep** spares eight passes. But the coder needs a corrected border first, and in rows of 96 cells that is three cache lines of seven. So 4.5 ns for the correction and the copy would become
about 2.3 for the arithmetic and 1.5 for the border: 2% of a step, or 17% of its bytes. Samples, saves and a refused step would each need the corrected flow, and so two more arrays.

**Tiles that hand on their margins.** A cut repeats eight rows of stages. Handing those on writes and reads three slots for each, through main memory, since the next tile comes a whole height later. That costs what the stage does.

**Neighbours in place of differences** in the stages, with the cell's own weight from its divergence. It spares 15 of the first stage's 85 operations, and 9 of 100 in the others, or under 2% of a step. It rounds worse where viscosity is stiff.

**Threads that keep to their own memory.** A tile runs through every plane, and a huge page holds about 50 planes of one array. So it needs other arrays, and is not cheap.

## Left

- **A scalar** makes a step 1.26 to 1.39 times as long, and the aim was 1.25. Of about 8 ns, its stages are 2.7, its copy, delivery and shift 1.5, its drift and bends 1.0, its statistics 0.7, and its deeper band 0.5.
- **Thin cells.** A waiting plane moves about 60 slots through main memory, and nothing fetches them. That could give 1 ns of 28 here. Elimination, substitution and the search are 4.5 more.
- **The coder could fetch for the correction,** which waits for memory half its time, while the coder touches none. I estimate 1 ns.

## `plan`

Each case ran at once with `calibrate`'s yardstick, on one rank. These are the calibrated price over the processor time, with AVX2 and AVX-512.

| | Before | Now |
| --- | --- | --- |
| Small: mixed; double | 1.23, 1.18; 1.07, 1.18 | 1.08, 1.04; 1.09, 1.20 |
| Thin cells: mixed; double | 1.10, 1.03; 1.07, 0.95 | 1.05, 0.98; 1.17, 1.04 |
| Large | 1.23, 1.30 | 1.08, 1.14 |
| 192 x 256 x 96: plain; a scalar | 1.21, 1.22; 1.15, 1.15 | 1.09, 1.10; 1.10, 1.10 |
| Ground; a canopy | 1.17, 1.28; 1.41, 1.38 | 0.98, 1.07; 1.23, 1.20 |
| An average that keeps x; three aligned planes | 1.24, 1.20; 1.14, 1.07 | 1.11, 1.08; 1.03, 0.97 |

The constants were fitted to these same runs. Without calibration the small pencil is priced at 57 ms. Before these changes the quickest of 462 separate machines took 52, and the median 79.
