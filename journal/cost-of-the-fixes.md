# What the fixes after 0.4.0 cost in time

The fixes touched the step's checks, the messages, the saves and the sampling of local averages. 83ddbbc3 and 4657d3ba ran in turn, three times each,
on a 32-core AMD EPYC that ran nothing else. Each figure is the wall time of one `millrace run` in seconds, with its start and export. It had 16 workers
of one thread, 192 x 128 x 192 cells at `re_bulk = 2800`, and a fixed `dt` of 0.005.

| Run | 83ddbbc3 | 4657d3ba | Ratio of each pair |
| --- | --- | --- | --- |
| 2 steps | 1.43, 1.46, 1.45 | 1.35, 1.29, 1.35 | 0.94, 0.89, 0.93 |
| 500 steps in double | 18.57, 19.42, 19.62 | 19.41, 18.74, 19.47 | 1.05, 0.97, 0.99 |
| 800 steps in mixed precision | 18.72, 18.62, 18.51 | 19.28, 17.39, 18.74 | 1.03, 0.93, 1.01 |
| 200 steps, with a save every 20 | 8.68, 9.06, 9.19 | 10.06, 9.49, 9.09 | 1.16, 1.05, 0.99 |
| 300 steps, with an average that keeps x | 13.00, 12.39, 12.97 | 17.00, 16.03, 15.19 | 1.31, 1.29, 1.17 |

Only the last row differs beyond the scatter. That average now shifts each line by a Fourier transform. The host held the processors back most in the
first run of 4657d3ba, which is the worst of most rows.

Later fixes touched restores, exports, the transposing solves and a save's commit. f52d2683 was timed in the same way.

| Run | 83ddbbc3 | f52d2683 | Ratio of each pair |
| --- | --- | --- | --- |
| 300 steps in double | 11.60, 12.66, 12.22 | 12.69, 12.10, 12.15 | 1.09, 0.96, 0.99 |
| That run resumed for 2 steps | 1.99, 2.49, 2.06 | 2.28, 2.06, 1.91 | 1.15, 0.83, 0.92 |
| Its `export --aligned` | 1.68, 2.02, 1.85 | 1.98, 1.91, 1.72 | 1.18, 0.94, 0.93 |
| 500 steps in mixed precision | 11.71, 12.71, 11.73 | 14.05, 11.53, 11.34 | 1.20, 0.91, 0.97 |
| 200 steps, with a save every 20 | 8.65, 8.95, 8.63 | 10.89, 8.64, 8.57 | 1.26, 0.96, 0.99 |
| 100 steps with `transpose2` | 6.71, 6.28, 6.30 | 7.28, 6.44, 6.61 | 1.09, 1.02, 1.05 |

The host held the processors back most in the first run of f52d2683, and then in the second of 83ddbbc3. A fixed `dt` hides the cost of shorter steps.

ec29521a and 861a5ddc then added sums to the halos and to all of a stage's planes. I had hoped that they would vanish in the scatter, as the earlier
ones did. They do not: 7a16b197 was slower than 83ddbbc3 in every pair of every run of over two steps, by 2 to 12% without a local average.
[Another entry](earlier-figures.md#050-against-040) has those runs. Two steps took 1.45, 1.23 and 1.42 s, against 1.42, 1.41 and 1.48 now.
The two commits were not timed apart from the others since f52d2683, so that they are the cause is a guess.

A commit with several coordinators then got two more calls to etcd. a22035f7 was timed with three coordinators and 16 workers. The host was busy, and no row differs beyond the scatter.

| Run | 83ddbbc3 | a22035f7 | Ratio of each pair |
| --- | --- | --- | --- |
| A job of 200 steps, with a save every 20 | 8.37, 11.14, 8.28 | 9.57, 8.41, 9.18 | 1.14, 0.75, 1.11 |
| 20 jobs of 2 steps, in turn | 4.40, 5.43, 5.60 | 5.73, 5.22, 4.92 | 1.30, 0.96, 0.88 |
| 100 of `user add` | 4.59, 5.76, 7.87 | 7.00, 7.96, 7.48 | 1.53, 1.38, 0.95 |

Not timed: saves on 24 workers or more, and the leader's count of racks.
