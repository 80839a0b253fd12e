# What output costs

`plan` priced output by guessed constants. `benchmarks/cli/output_cost.py` runs 100 steps with and without each kind, in turn, three times. The machine was
heavily loaded, so it counts processor time, and gives the plan the speed at which it is right for the plain job.

## What the first runs showed

One worker, 128 x 96 x 96 cells. The share that output added:

| Output | Measured (range) | Old plan | What it had missed |
| --- | --- | --- | --- |
| 20 snapshots | 17% (10 to 21) | Nothing but the wait for the disk | The solver copies them, at 0.47 ns a byte |
| Three planes at each step | 9% (6 to 14) | 7% | |
| A box | 44% (40 to 63) | 25% | Each 64 MB of records forces a whole save, and joins write them again |
| A box with strides | 61% (59 to 73) | 23% | The same |

Snapshots' room was 30% too high, since the plan gave each all 64 windows of statistics. It now counts those in use by then.
Q cost 60 ns a point and a component of the vorticity 25 ns, where 7 had been guessed.
I also guessed that strides double the cost of reading. The next grid was 48% off the other way, so that went again.

## Cases that the constants were not fitted to

| Case | Seconds added (range) | Planned | MB kept | Planned |
| --- | --- | --- | --- | --- |
| Snapshots; 4 workers, 96 x 64 x 96 | 1.78 (1.65 to 1.85) | 1.83 | 460 | 479 |
| A box; the same | 0.79 (0.76 to 0.87) | 1.01 | 180.6 | 180.5 |
| Snapshots; 1 worker, 160 x 64 x 64 | 0.69 (0.27 to 1.13) | 0.52 | 510 | 532 |
| Q; 2 workers, 64 x 80 x 48 | 1.65 (1.45 to 1.73) | 1.46 | 51.2 | 51.1 |
| Vorticity; the same | 0.91 (0.56 to 1.03) | 1.06 | 123.9 | 123.9 |
| A box; the same | 0.80 (-0.06 to 1.55) | 0.44 | 80.3 | 80.2 |
| Snapshots; 5 workers at 10 MB/s, 80 x 48 x 80; by the clock | 11.3 (11.2 to 12.6) | 8.3 | 242 | 251 |

The last snapshot is also the job's last save, so the measured room lacks one in twenty. Room is good to a few percent, and time to about a third, but for one case whose runs scatter more than that. The aim of a fifth is not met.

## The wait for a snapshot

In the run at 10 MB/s, the snapshots put 513 MB more on the links, which needs 10.3 s. The job took 11.3 s longer, so 0.05 s a snapshot went to
all else. The plan is low there because it lets the steps' arithmetic overlap the sending, and it hardly did. Probably the steps' messages
queued behind the fragments, as one queue served all five workers. At 3 MB/s, with a queue of only 20 ms and steps that filled the link themselves, bytes worth 10.1 s
added 14.5 s, against a plan of 5.9. I suspect lost packets, and did not count them.
