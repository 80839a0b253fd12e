# Views of a large cluster

## The problem

At 10,000 simulated workers, 0.3.0's list of nodes was 4.3 MB and took 344 ms, with its JSON tree built under the leader's lock. Every open
page fetched it every 2 s, with every job that the cluster had. The metrics were 658 kB and took 480 ms, and a status was 130 kB.

## Options

| Option | Verdict |
| --- | --- |
| Cut `/v1/nodes` and a status's `nodes` short by default | Not built. A script of 0.3.0 would get a wrong answer, and no error |
| Cache answers for a second | Not built. A command that follows `drain` must see the drain |
| Compress | Not built. It saves the link, but neither the leader's core nor the browser's |
| New paged requests, which the page and the tables use. The old ones stay whole | Built |

So `--json` and the old requests still grow with the cluster. Nothing else does, but for lists of trouble. Under the lock the leader now only copies plain
records, and the JSON is written afterwards. The search moved to the leader with the paging, and the page's tile for each worker became one bar.
The metrics name the 100 workers with the least room, so an alarm on room still rings.

`benchmarks/coordinator/forty_users.py 10000`, on a quiet machine with one core for the leader. One run; 200 rounds in 10 s for each line.
The old figures above are of a single client on a busy machine, so the two were not timed in turn.

| Forty users ask every 2 s for | kB | Median; most, ms | Leader's seconds in 10 |
| --- | --- | --- | --- |
| Nothing | | | 0.6 |
| The page's four requests | 16.5 | 83; 221 | 3.35 |
| `status` | 5.5 | 7; 31 | 1.39 |
| `nodes` | 45 | 74; 184 | 1.72 |
| The metrics | 9.6 | 152; 392 | 1.81 |
| `nodes --json` | 4,600 | 348; 626 | 3.7 |

In that run the metrics still copied every worker's record, on each client's thread, and the leader grew from 395 to 543 MB. They now copy
only those that they name; that was not measured again. Each page of machines still looks at every worker. Counts that the leader keeps up
would end that, but a worker's state depends on the clock, so each cause of a change would need a deadline.

## Plots

Each refresh took a hold, read all the statistics from one worker after another, and read most of the rows. The page made up for it by resting
fifty times as long as that took. Now the figures of a save are kept until the next save, for the last 48 jobs. The rows are sampled
at a power of two, so the old sample stays good, and only new rows are read. The first reading of a save goes to 13 workers at a time.

The side view read every height, and each line costs a 16 kB chunk of each shard that it crosses: about 560 MB for `retau5200`, by arithmetic. Beyond 256
heights it now reads the 128 that it draws.

On one worker with 2048 x 352 x 4 cells and full windows, three requests in a row took 0.26, 0.44 and 0.44 s before, and 0.20, 0.31 and 0.03 s
after. The second includes the rest that the first had earned. Nothing was timed with thousands of real ranks.

Before the first save, the pictures are of the built-in start, which the coordinator computes for just those cells. A slice from the running solvers would
be better, but needs a gather across ranks and a message of its own, for a wait that is at most a minute by default. A stored start has no picture yet.

## Not done: the means of spectrograms

`export --no-fields` still reads all 16 slots of the spectrograms, to write their mean: 7.7 GB for `retau5200`. The case above has 0.23 GB of
them, and its export took 1.6 s of processor time, which would be about a minute at that size. The cure is for each save to hold the mean over the windows that
its verdict chose, which every rank knows, and for an export to use that unless it is given another span. That adds a sixteenth to those arrays.

## Orders to many jobs

One after another, `cancel` and `delete` of 500 jobs took 16.9 and 14.5 s, with a commit each. They now go 32 at a time, and took 2.6 and 3.6 s, in one run each.
