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

Not timed: the later limit on the step at walls, which adds one sum; saves on 24 workers or more; and the leader's count of racks.
