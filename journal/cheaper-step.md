# A cheaper step on thin wall cells

## The problem

The aim was 0.7 of 0.3.0's time a step, with the checks for wrong bits on. **It was missed.** The job is mixed precision on pencils of
96 x 512 x 90, with a tanh stretch of 2.4, so a first cell of 0.3 wall units. There 168 of the 512 planes are in the band.

Earlier profiles had used grids with a thin band, and had pointed at the momentum kernel, the bends and the correction. On this grid the largest
item was one that they did not show: the implicit solve, at 17% of a lone pencil's step and 16% on 2 x 2 pencils. The bends took 9%.

Unless it says otherwise, each figure is from a shared Zen 5 with a load of 20 to 120 on 32 cores.

## What was kept

| Change | By itself | How it was measured |
| --- | --- | --- |
| Eliminate each plane just after its explicit part | A step 0.90 (0.82 to 0.98). The last row's dissipation was the same to every digit | Six pairs of runs, side by side |
| The bends on one plane in eight | From 9.0% of a profile to between 1.0 and 1.8% | `perf`, once each |
| Fetch the sheets that have waited | Below | Variants in turn, plane by plane |
| A save verifies the state once | One pass over the state, and one wait for all ranks, fewer | Not timed |

**The solve.** It went up one row of all 84 planes of a system, after the stage had finished them: 448 bytes from each of 250 streams, all cold.
87% of its samples were in the upward half, mostly just after loads. Now that half runs while the plane and its inputs are in the cache. The
downward half is cold instead, but streams. A line with an excess used to keep its own pivots to the end of the band. Its `back` soon has the band's bits
again, so it now goes back to the band's weights then. Those that differ wait in packed sheets, with a sum of their bits.

**The bends** steer the step through a running mean and a cube root. The sample depends only on the plane and the step's number, so not on the layout or on a
restore. At least 32 planes are measured. The tests of the step's rule, of smooth flows and of layouts passed unchanged, but many of them have few planes,
and no history of dt was compared. An error that sits in one plane would now be seen eight times too large, once in eight steps. A scalar's bends
are judged plane by plane, and are not sampled.

**Fetching.** A later stage took 14.5 µs in a plane of the core, and 41 to 45 in one of the band. That is about 12 GB/s, where the solve's plain
downward pass gets 25, so latency was the limit and not bandwidth. Variants that took whole steps in turn drowned in the noise, with quartiles 20% either
way. Taking planes in turn, each timed by the cycle counter, equal code read within 1%.

| Time over none, float; double | Stage 1, core | Stage 1, band | Stage 2, band | Stage 3, band | Stages 2 and 3, core |
| --- | --- | --- | --- | --- | --- |
| 3 lines ahead, into the first cache (*) | **0.92; 0.97** | 0.85; 0.88 | 0.77; 0.71 | 0.75; 0.73 | 1.03; 1.02 |
| 6 lines (*) | 0.98; 1.00 | 0.89; 0.89 | 0.76; 0.70 | 0.74; 0.72 | 1.05; 1.03 |
| 10 lines (*) | 1.02; 1.04 | 1.01; 0.96 | 0.92; 0.78 | 0.91; 0.80 | 1.05; 1.05 |
| 6 lines, into the second cache | 0.99; 0.99 | 0.90; 0.93 | 0.79; 0.80 | 0.77; 0.80 | 1.04; 1.03 |
| 16 lines, into the second cache | 0.99; 0.99 | **0.87; 0.91** | **0.66; 0.73** | **0.63; 0.71** | 1.05; 1.03 |

(*) Stage 1 then also fetched its inputs that far beyond the next row, in place of 24 lines ahead.

The bold ones were kept. Sheets in the core are warm, and are not fetched. The solve's downward half takes 0.91; 0.87 with 32 lines, which is a noisier figure.
[lean-sweep.md](lean-sweep.md) concluded that moving work about gains nothing. That holds only where sheets do not wait.

## Together, against 0.3.0

The median step of `millrace bench`, in ms, on a machine that ran nothing else, though its host did. The two builds ran in turn, three times each, for 7 to 11 steps after
4 (150 on the small pencil). The new one also has the checks, the convected guess of the pressure and encrypted messages, which were not timed apart. It does not yet have
"Cure bursts where they happen".

| Pencils | Precision | 0.3.0 | New | Ratio of medians |
| --- | --- | --- | --- | --- |
| One, tanh | Mixed | 113, 106, 103 | 99, 100, 98 | 0.93 |
| | Double | 205, 192, 189 | 188, 188, 187 | 0.98 |
| One, natural | Mixed | 103, 77, 96 | 83, 83, 122 | 0.87 |
| | Double | 156, 167, 143 | 152, 151, 156 | 0.98 |
| 2 x 2, tanh | Mixed | 183, 187, 178 | 193, 182, 188 | 1.03 |
| | Double | 308, 337, 347 | 334, 365, 375 | 1.08 |
| That grid as one, on four threads | Mixed | 211, 177, 143 | 152, 149, 168 | 0.86 |
| | Double | 294, 280, 288 | 266, 277, 311 | 0.96 |
| One of 32 x 64 x 48 | Mixed | 2.5, 2.5, 3.5 | 2.8, 4.0, 2.7 | 1.09 |
| | Double | 3.9, 4.0, 5.5 | 4.1, 4.0, 4.2 | 1.03 |

Only the first two rows are clear of the scatter. So these changes have about paid for what was added since 0.3.0. Cut layouts and small pencils are still a little slower than they were.

## The phases against their rooflines

Mixed precision, one pencil, after the first two changes and before the fetching. The floors are counted bytes at the 25 GB/s that a plain pass got
under the same load, or 35 cycles a vector for a stage. A shared core doubles the second kind.

| µs a plane | Measured | Floor | Limit |
| --- | --- | --- | --- |
| Stage 1: core; band | 24; 39 | 9; 26 | Memory: 5 slots; 15, with the reads before writes |
| Stages 2 and 3, each: core | 14.5 | 7 | Loads |
| The same in the band | 41; 45 | 22; 10 | Memory: 13 slots; 6 |
| The solve, for each stage: up; down | 8; 10 | 2; 10 | The caches; memory |
| Storing the result | 7 to 10 | 6 | Memory |
| Measures; the relaxation | 5; 6 | Not counted | |
| The correction | 17 to 22 | 16 | Memory |

## Looked at, and not built

| Idea | Why not |
| --- | --- |
| Ghosts of 14 or 16 bits | [17 bits had already failed](ghost-coding.md): on 400 pencils the divergence reached what `check` allows, and at Re_tau 5000 the pressure's error was 14% of the step's. The trial of 14 bits was on 2 x 2 pencils, which hid that the first time too |
| Shared stress fluxes | The trial kernel that took 0.76 is in flux form, and the scheme is not. They differ by the velocity times the divergence, which is not zero in stages 2 and 3. With that term I estimate 5% of a step |
| Cutting the band's systems short, where `back` has decayed | Needs 5 to 20 planes of look-ahead, so about 12 MB of sheets in place of 40. Neither fits a busy machine's cache |
| Flags only where v can be fast | They are 1.3%, and knowing where takes half of that |
| Hashing the tables less often | The phase takes 0.03 ms a step on one pencil, and 0.45 of 179 on 2 x 2. Rows could leave no sooner than the next hashing |
| The correction in the sweep; one halo message for each neighbour; more sums in kernels | Not tried. The correction is now 12% of a profile, and the passes that sum 4% |

## The chain of waits

Counted from the code, for 34 x 28 pencils; nothing here was timed or changed. [A later trace](chain-of-waits.md) found that the totals hold up no real step.

| Part | Rounds, one after another |
| --- | --- |
| The halo | 1 |
| The join along x; along z | 2; 2 |
| Beside the joins, the totals: two levels in x and two in z, up and down | 8 |

So with no work a step is 9 rounds, and the totals set that. Joining x and z at once would save none, and the corner terms need the
joins in order anyway. Totals that rode on the joins' messages would make it 5 rounds, but they are 25 KB at 512 planes, in each of about twenty messages, and
every rank would add them in another order. A tree of three levels of ten, whose top exchanges all to all, would make it 6. It needs links between ranks that share no line.

## Everything together, on a whole machine

689df3fb against e779602d, which also has [the long step](turbulent-step.md), [the cure for bursts](bursts.md), encryption and the checks. A quiet 32-core machine ran them in
turn, three times each. The first three rows are `millrace bench` on 384 x 512 x 360 cells from a `synthetic` start, from about time 0.7 to 1.3, which is not yet developed flow.

| | dt, old and new | ms a step, old | New | Time an hour, new over old |
| --- | --- | --- | --- | --- |
| First cell 0.3, mixed, 32 ranks | 0.00825, 0.00825 | 278, 253, 256 | 243, 238, 244 | 1.06 |
| Natural, mixed, 32 threads | 0.00875, 0.0112 | 128, 123, 124 | 139, 136, 137 | 1.17 |
| Natural, double, 32 ranks | 0.00875, 0.0112 | 351, 369, 369 | 340, 348, 360 | 1.36 |
| `run cases/demo.toml`, by its wall time | 0.061, 0.082 | 6.9, 6.5, 6.5 | 8.1, 7.9, 8.0 | 1.07 |

So the aim of 1.5 is missed, and the trials on one core misled in two ways. On thin wall cells the step has not grown at all, presumably for the limit on the broad lag.
And with many threads a step is dearer. In the second row the correction, which now has the term for gusts, went from 29 to 37 ms.

[memory-passes.md](memory-passes.md) goes on from here.
