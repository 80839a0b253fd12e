# A rank's passes over memory

## The problem

On 96 one-core machines the slowest waited for 3 ms of a step of 330. So the step was that machine's work. The job is that of
[cheaper-step.md](cheaper-step.md): mixed precision, pencils of 96 x 512 x 90, a first cell of 0.3 wall units, and now a dt of 0.011.

That machine's stages were only 1.25 times slower than a typical one's where they work in the cache, and 3 to 4 times slower where they touch main memory.
Its time was close to 15 ns for each cache line read, counting the read before a write. Another cluster's slowest machines had no AVX-512 instead.

**Method.** 2 x 2 such pencils on a shared Zen 4, with a load of 50 to 1,000 on 32 cores, from a field that had run for 7 time units in one pencil's box.
Variants took planes in turn within one process, timed by the cycle counter; equal code then reads within 1%. Or two builds ran at once on the same cores under `perf`, where equal
code reads within 5%. Each is one sitting of about 25 steps on four ranks. After every change the last row's dissipation was the same to every digit.

## What was kept

| Change | By itself | Method |
| --- | --- | --- |
| The correction fetches its six streams ahead, into the second cache | The correction 0.69 | In turn |
| Stage 1 fetches further ahead, and into the second cache | Stage 1, 0.87 in the core and 0.84 in the band | In turn |
| Stage 2 fetches all of `older`. It had taken main memory for a scratch sheet, and so got only u | Stage 2 in the band 0.79 | In turn |
| The sum of a row's near ghosts no longer reads into the next cache line | The ghosts' sums, 5.1 ms to 1.8 | `perf` |
| The last stage delivers the band on the solve's way down | Delivery there 0.60 | Steps in turn |
| The excess spreads its weights once for a plane, and drops its halves and its integer division | Elimination 0.85; about 0.77 with AVX2 | `perf` |
| A bound on a plane's rooms spares most of the search for fast cells | From 4.7% of a step to 3.6% | Two profiles |
| In its place, a search by rows, since 99% of vectors have their full room | A further 0.76 | `perf` |
| The bends wait for the third stage, which reads two of their three velocities anyway | In the band, 53 µs a plane to 38 | Two runs |
| The correction leaves out the long step's terms when they are zero. The pressures' ghosts are summed once, and not for each tile. The relaxation sums its own bits. The guesses have their own pool. The weights have a sum, and no checksum | Not timed apart | |

| Lines ahead, into the second cache | 12 | 24 | 64 | A plane | 16, into the first |
| --- | --- | --- | --- | --- | --- |
| The correction | 0.79 | 0.69 | 0.69 | 0.75 | 0.90 |
| Stage 1, core | 0.91 | 0.87 | 0.88 | 1.04 | 1.04 |

All kernels now use 32. [lean-sweep.md](lean-sweep.md) had found only 0.95 for the correction, on a Zen 5. My own first version gained nothing: GCC deletes a lambda that only fetches, unless it must inline it.

**Why ranks lost what one core gained.** A lone pencil copies its ghosts while the plane is warm. A rank decodes them later, into cold memory, and then summed each row's three near
ghosts with a load of four. The fourth lane was masked, but lay in the next cache line: 360 more lines from main memory for each plane, beside the 560 that hold ghosts. On the cluster decoding had gone from 5.4 ms to 9.3.

## Together

Processor time of a rank, in ms a step. "Before" is c8683e9d. "After" also has that evening's changes to the halo and to the step's size.

| | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| 2 x 2 pencils here, all at a dt of 0.011, at once | 225 | 192 | 156 |
| `demo` here, one thread, in turn | 33.8, 40.3 | 35.1, 34.0 | 26.4, 28.8 |
| The same on four threads | 41.7, 40.2 | 43.5, 42.9 | 35.8, 37.5 |
| 8 x 4 pencils on a 32-core Zen 3 with a busy host, in turn, at their own dt of 0.0091 and 0.0123 | 413, 348, 409 | | 392, 355, 422 |
| `demo` there, on 32 threads | 107, 106, 113 | | 123, 129, 128 |

So where latency was the limit, a step takes about 0.8 of what it did. Fetching saves no bytes, though. With 32 ranks on one memory a step costs what 0.3.0's did, and the gain is its length.
**`demo` on 32 threads is still a fifth dearer than in 0.3.0.** I did not profile it. Its tiles then have four rows, so each rim is larger than its tile, and is summed twice. [That was not the cause](many-threads.md).

## The phases against their rooflines

µs a plane, on that Zen 4. Its core starts one 512-bit multiplication and one addition in a cycle. The floor for arithmetic is counted operations at that rate and 3.1 GHz, and **doubles when the core's other
thread is busy, as it was here.** The floor for memory is counted slots of 43 KB, read or written, at the 21 GB/s that the plainest pass reached.

| | Planes | Measured | Arithmetic | Memory |
| --- | --- | --- | --- | --- |
| Stage 1: core; band | 320; 190 | 28; 37 | 13 | 10; 31 |
| Stage 2: core; band | | 20; 38 | 11; 12 | 0; 27 |
| Stage 3: core; band | | 21; 38 | 11; 12 | 0; 20 |
| Elimination, for each stage | 190 | 14 | 7, with an excess in a third of the vectors | 6 |
| Substitution, for each stage | 150 | 11 | 1 | 11, by definition |
| The search for fast cells, for each stage | 512 | 2.9 | 1 | 0 |
| Measures; the relaxation | 512 | 7; 5 | 4; 1 | 0; 1.5 |
| Delivery | 512 | 11 | 4 | 8 |
| The correction, with the pressures' ghosts | 512 | 20 | 7 | 20 |

So the correction is at memory's limit, the core's stages at a shared core's, and the band's stages take about the sum of their two floors. Coding and decoding the halo are 7.6% of a step, and plain samples 3%. Neither was changed.

## What lost

**Thin strips in the band** ("Keep the sweep of the band in thin strips", which holds it as a patch). The band's planes wait in main memory for the solve, which makes about half of a step's traffic. So I cut a tile in y,
and swept the layers by the walls in strips of a few rows. Each strip took over the last one's margins, so nothing was computed twice. The cuts followed the fast cells, the bits were the same, and 4 MB were in use in place of 40.

| The walls' layers, over whole planes | 2 rows | 4 rows | 8 rows |
| --- | --- | --- | --- |
| Here | 1.85 | 1.54 | 1.50 |
| Here, fetching every row a plane ahead | 1.59 | 1.39 | 1.29 |
| The same on the slowest 10 of 102 machines | 1.5 to 2.0 | 1.25 to 1.64 | 1.09 to 1.42 |

I had expected 0.6, and 0.3 on a machine whose memory is slow. Every stream is then a few lines long, so the processor fetches nothing by itself. A strip also touches about 3,000 pages, and
a test of latency suggests that the host maps them 4 KB at a time, whatever the guest asks for. Plain tiles of 46, 30 and 16 rows lost too, on 96 machines: the median's stages took 56, 59 and 65 ms against 51.

**Parking** ("Park waiting sheets past the cache"). A cold sheet is read before it is written. So a stage wrote into a warm one, and stored what that had held past the cache. That spares 8 of the band's 50 reads. Against the core's planes in the same
steps, stage 1 took 1.00, stage 2 1.08 and substitution 1.1. It was not tried on a machine whose memory is slow, where it may yet win.

**Spreading the momentum kernel's weights before its loop,** to spare three conversions in 160 instructions: 1.00.

## Not built

**The correction in the sweep.** It is now 7.6% of a step. Its arithmetic, which a shared core takes 14 of its 20 µs for, would stay, and would no longer hide behind memory. The halo needs a corrected border first, a quarter of the
cache lines. So I estimate no gain here, and 5% where memory is slowest, for two more arrays.
