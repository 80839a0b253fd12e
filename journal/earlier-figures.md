# Figures of 0.2.0 and 0.3.0

These left the manual when 0.4.0 was measured. They are of 0.2.0 unless they say otherwise. On 48 machines it made 73 time units an hour in double and 167 in mixed
precision, where the patched PowerLLEL made 11.0 and 0.1.0, with no limit on its step's error, made 87.

## On a cluster

*Previous* is the last build of main before that release, which had only double precision and the same size of step. Each figure is the mean
step of one run, in ms, with statistics on.

| Machines | Each one's cells | Previous | Double | Mixed | Double is cheaper by | Mixed is cheaper by |
| --- | --- | --- | --- | --- | --- | --- |
| 96 | 96 x 512 x 90 | 470, 515, 475 | 449, 446, 430 | 210, 215, 207 | 1.10 | 2.3 |
| 96 | 192 x 512 x 252 | 2056, 2107 | 1696, 1977 | 797, 749 | 1.13 | 2.7 |
| 960 | 96 x 512 x 90 | 853 | 855 | 318 | 1.0 | 2.7 |

The rows for 96 machines are runs of `millrace bench`, of 20 to 25 s. The row for 960 is the first minute of one job each, on 4.2 billion points,
timed by `benchmarks/job_speed.py`. Only the mixed job began with the slowest of 996 machines left out. It made 90 time units an hour
over 160 s with one save. No job of this release has run for longer than that on so many machines.

With the same cells on each machine, a job on 16 takes 0.20 s a step in mixed precision and 0.44 s in double, saves included. So 960 machines work
at 60% of that efficiency in mixed precision, and 51% in double. The loss is the slowest machine's, since every step waits for it. Among 960 in double, the
median machine is busy for 0.30 s of a step, and the slowest for 0.76.

### What options cost

On 96 machines with blocks of 96 x 512 x 90:

| | Double | Mixed |
| --- | --- | --- |
| Default statistics: their own phase, as a part of the step | 1.2% (on 400 machines) | 1.1% |
| The same, by steps with and without them, in runs of 160 to 200 steps | | 4% (273, 264, 265 ms against 262, 257, 252) |
| A scalar: the median machine's busy time | +24% | +25% |
| A scalar: bytes of memory a point | +22 | +12 |

### Memory and bytes

| Points a machine | Bytes a point | Double | Mixed |
| --- | --- | --- | --- |
| 4.4 million | Sent in a step | 2.8 | 0.63 |
| | The solver's peak memory | 105 | 65 |
| 25 million | Sent in a step | 1.1 | 0.28 |
| | The solver's peak memory | 85 | 46 |

The worker beside the solver adds up to 35 MB during a save, which is 8 bytes a point on the smaller blocks.

## On one machine

A 32-core AMD EPYC (Zen 3). A step, in ms, in three runs of `millrace bench`:

| Cores | Cells | Previous | Double | Mixed |
| --- | --- | --- | --- | --- |
| 1 | 256 x 128 x 128 | 188, 171, 190 | 137, 167, 148 | 70, 86, 75 |
| 1 | 96 x 512 x 90 | 140, 158, 137 | 137, 174, 155 | 74, 99, 85 |
| 32 | 1024 x 256 x 512 | 479, 502, 503 | 506, 510, 442 | 263, 247, 238 |

The next table sets 0.2.0, from which this page's other figures are, beside 0.3.0, in turn, on a 32-core AMD EPYC. It is
`cases/retau180.toml` on four one-thread workers: 150 steps of `millrace bench` after 20 to warm up, and a job on a local cluster of
eight workers. Those first steps are about 15% shorter in 0.3.0; [later ones](../changelog/0.3.0.md#costs) are within 1%. On one
core, 0.3.0's step takes 10 to 15% longer. The scatter of these runs hides that in double; in mixed precision they show about 20%.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| A step in double, median ms | 55.6, 46.0, 59.6 | 60.1, 38.8, 49.2 |
| A step in mixed precision, median ms | 29.1, 27.7, 32.2 | 34.8, 37.5, 35.1 |
| Time units an hour, in double | 2750, 3005, 2573 | 2252, 3116, 2556 |
| Time units an hour, in mixed precision | 5332, 5238, 4792 | 3946, 3375, 3654 |
| A job of 100 steps that saves every 10, s | 6.0, 5.8, 6.4 | 7.2, 6.4, 7.0 |
| Its last save, of 126 MB, s | 0.14, 0.19, 0.17 | 0.25, 0.18, 0.16 |

A whole `millrace run` from a `synthetic` start, in seconds, against 0.1.0, whose steps are longer and less accurate on the first two grids:

| Cores | Cells, `stretch` | Re_bulk, end time | 0.1.0 | Double | Mixed |
| --- | --- | --- | --- | --- | --- |
| 4 | 96 x 96 x 96, 1.8 | 2800, 40 | 7.2, 7.5, 7.5 | 8.1, 8.1, 8.0 | 5.1, 4.8, 4.9 |
| 32 | 420 x 210 x 360, 1.8 | 10000, 2.5 | 24.3, 22.5, 21.9 | 27.4, 25.9, 25.5 | 14.7, 13.9, 13.9 |
| 32 | 256 x 512 x 192, 2.2 | 10000, 1.5 | 28.9, 28.2, 27.8 | 23.0, 21.1, 20.8 | 13.1, 12.2, 12.5 |

## Saving, moving and recovery

[Saving](../docs/operations/saving.md), [failures](../docs/operations/failures.md) and [slow machines](../docs/operations/slow-machines.md) explain these events. They were timed by `benchmarks/job_speed.py` and
`millrace logs`, with 96 x 512 x 90 cells on each machine. Each happened once unless it has a range.

| Event | Machines | Precision | Measured |
| --- | --- | --- | --- |
| From the start of a job to its first step | 960 | Both | 10 s |
| A save of 85 GB, to its commit | 960 | Mixed | 12 s, in which the job loses 4 s |
| The slowest 1% of steps, over the median, saves included | 400 | Mixed | 2.0 to 2.1 |
| One machine's cells move to a spare | 400 | Mixed | The job stands still for 1.3 to 2.6 s |
| Those of the 18 slowest move at once | 400 | Mixed | 9.6 s |
| Those of the 23 slowest | 960 | Double | 20 s, because one of them sent only 9 MB/s |
| A machine crashes; it vanishes without a word | 400 | Mixed | Stepping resumes after 3.6 s; 12.9 s |

After a loss, the steps since the last save are computed again before a new row comes.

A client with one core exports [its part of a field](../docs/operations/transfers.md) from a running job at 35 to 80 MB/s. One with eight cores exported from 96 workers at
192 MB/s, and uploaded at 375 MB/s.


## 0.5.0 against 0.4.0

These are the seconds of a whole `millrace run` on a quiet 32-core AMD EPYC.
All but the last have 16 workers of one thread, 192 x 128 x 192 cells at `re_bulk = 2800`, and a fixed `dt`.

| Run | 0.4.0 | 0.5.0 | Ratio of each pair |
| --- | --- | --- | --- |
| 500 steps in double | 19.3, 19.3, 19.8 | 20.7, 21.3, 21.3 | 1.07, 1.10, 1.07 |
| 800 steps in mixed precision | 18.9, 18.2, 18.8 | 19.5, 20.2, 20.7 | 1.03, 1.11, 1.10 |
| 200 steps, with a save every 20 | 9.9, 9.0, 9.1 | 10.1, 9.8, 10.1 | 1.02, 1.10, 1.11 |
| 300 steps, with an average that keeps x | 12.6, 13.0, 13.2 | 16.8, 16.8, 17.1 | 1.33, 1.29, 1.29 |
| `cases/demo.toml` to time 300, in 4,090 steps and in 4,161 | 26.3, 25.6, 26.3 | 28.4, 28.6, 28.0 | 1.08, 1.12, 1.07 |
