# Backfill without estimates of run time

## The problem

Workers must be 85% busy while jobs wait, and large jobs must not starve. The usual answer reserves a
start time for the first job that does not fit, and lets others in only if they will end by then.
That needs run times. Ours depend on an adaptive dt, on machines that differ twofold, and on users who
extend jobs as they watch them converge.

But a millrace job can stop at any step for the price of one save, and go on later with the same bits.

## The options

All three use the same fair-share order. They differ in one line of `serve_queue` in
`src/leader/queue.cpp` (at commit 1a7ca5c), in what follows the first job that does not fit.

- **Strict:** nothing may pass it.
- **Greedy:** anything that fits may pass it.
- **Give way:** anything that fits may pass it, but saves and stops as soon as that lets it start.

The load is `Queue.FortyUsers...` in `leader_tests`: 32 model workers, 200 jobs of 1 to 24 workers and 20 to
300 s, four fifths of them from three users, a worker lost every minute and the leader every five.
Each cell has three loads (`--gtest_random_seed` 0, 1 and 2).

| | Busy while jobs wait | All done after | Light users' mean wait | Heavy users' mean wait |
| --- | --- | --- | --- | --- |
| Strict | 74, 80, 77% | 1801, 1869, 2342 s | 46, 65, 300 s | 504, 573, 1236 s |
| Greedy | 86, 80, 84% | 1434, 1870, 1903 s | 114, 109, 195 s | 135, 185, 183 s |
| Give way | 91, 93, 92% | 1449, 1780, 1905 s | 16, 23, 94 s | 295, 381, 676 s |

Giving way was kept. Reservations from estimates were not built.

Greedy was expected to be the busiest, and is not. It runs the small jobs first and leaves the large
ones to the end, where they fit together badly. It also undoes fair share, since a light user's large
job waits behind any number of a heavy user's small ones, and it fails the test in which a large job
faces an endless stream of newcomers.

## On real processes

With 12 workers the same kind of load kept them 83% busy, and with jobs 2.5 times shorter 80%, short of
the 85% that was wanted. Only 2.3% of the workers' time (in the second run) was idle while a waiting job
would have fitted. Backfill uses up the small jobs early, and what is left is the tenth or so of
jobs that are capped at 9 workers and leave 3 idle. Starting a job on fewer workers than it asked for
would fill the gap, and was not done, because its bits would then depend on the queue.

I then tried giving each user's large jobs a head start over their own small ones, so that small jobs
would be left to fill the gaps (ccde9c0). In simulation, over four loads, that raised 90.0-91.7% to
91.0-92.7% on 12 workers, but the heavy users waited 5 to 24% longer and the last job ended no
sooner. On real workers, with six cores for the run, it gave 88.1% against 87.4% and 86.4% without. So it was taken out again.
The earlier 80 and 83% came from runs that took two to four times as long on an overloaded machine, with
two to four times as many nodes killed.

## Details that mattered

- The head must stay the head through a change of leader, or its overtakers would become ordinary
  jobs. Each attempt records the job that it overtook, so the queue itself has no stored state.
- Past usage alone lets a user who has used nothing take every free worker in one pass. Each worker
  held now counts as an hour used.
- Fair share alone starves a heavy user's job under a stream of new users. Usage fades, so it is
  bounded, and a job's wait is not.
- A new leader once gave the spares to a queued job before it had found that a running job had lost a
  machine, which then waited 11.5 s. The queue now leaves a spare for each member that is silent.

## The queue as it was released

With 40 users, three of whom submit four fifths of 200 jobs, while workers and the leader are killed:

| | 32 simulated workers, four loads | 12 real workers and 3 coordinators, two runs |
| --- | --- | --- |
| Jobs that finished once | All | All |
| Workers busy while any job waits | 90 to 93% | 86 and 87% |
| Idle although a waiting job fits in the idle ones | | 3.1 and 1.2% |
| Mean wait of the heavy users, and of the others | 281 to 688 s, and 19 to 133 s | |
| `submit` and `status` at the 99th percentile | | 57 to 151 ms, and 38 to 58 ms |

The real load ends in a run of jobs that each want 9 of the 12 workers, which no packing can help. The first column is
`build/leader_tests --gtest_filter='*Forty*'`. The second is `MILLRACE_QUEUE_JOBS=200 MILLRACE_QUEUE_WORKERS=12 pytest -s
tests/system/test_queue.py` on six cores of a shared machine.

## Rules that left the manual

A queued job normally waits for all the `workers` that it asked for. It starts with fewer in these cases:

- The cluster has no more.
- Its grid cannot be cut into that many pencils.
- Fewer are faster. A prime count such as 47 allows only flat pencils, which are slow. A job with at least half a
  million points a worker leaves up to a tenth of its workers free, and 15 at most, if that should shorten its step by
  3%.
- A job of that many points a worker asks for so much of the cluster that too few [spares](../docs/research/queue.md#spares) would be left.

A job makes way for each waiting job that it went past, up to the first 1,000, once that is the head. That includes one
that could not have started at the time, because its machines or its save were away. It is stopped only if the head needs
its workers, or its memory on a shared host.

`resize` is no way past the queue. A job whose new `min_workers` is more than it has takes its turn like a new one. If
it must first repeat unsaved steps on its old layout, it keeps its place meanwhile. Any other job grows only if no
waiting job could run beside it, even after a failure, and never onto the workers of one that has lost a machine.
A machine that is down counts here as if it were up, until it is drained or removed.

In a large cluster, the `reason` of a job that cannot start yet may be old. It is renewed after 2 s for each 1,000
workers, times the job's place.
