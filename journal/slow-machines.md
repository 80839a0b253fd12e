# A slow machine and no spare

Cutting by speed has since been removed; [takeovers.md](takeovers.md) says why, and what took its place.

## The problem

With one machine at a third of its speed and no spare, a job must get back to 80%. With speeds spread
over twofold, it must recover half the gap between the slowest and the mean. The starting idea was
to move the cuts. But a cut runs right across the grid, so a slow machine can be given less only by
thinning its whole row and its whole column.

## The options

Speeds are relative to the same count of sound machines, in `Stragglers.*` of `leader_tests`. The model's
solvers spend no time on messages, so it flatters thin shapes. Each row adds to the one above, by
one line of `plan_rebalance` in `src/leader/balance.cpp` (at commit 1a7ca5c).

| One machine at a third | 4 workers | 8 | 16 | 48 |
| --- | --- | --- | --- | --- |
| Move the cuts | 0.67 | 0.67 | 0.67 | 0.89 |
| Also try other shapes, with ranks sorted by speed | 0.82 | 0.89 | 0.92 | 0.89 |
| Also try leaving it out | 0.82 | 0.89 | 0.92 | 0.94 |

| Speeds from 0.5 to 1; the target is 0.625 | 4 workers | 16 | 48 |
| --- | --- | --- | --- |
| Move the cuts | 0.58 | 0.61 | 0.51 |
| Also try other shapes, with ranks sorted by speed | 0.74 | 0.73 | 0.72 |

Moving the cuts alone misses the target in six of the seven cases. With speeds scattered at random,
every row of a large job has a slow machine in it, and there is nothing to gain until they are sorted.
All three were kept. Leaving a machine out is also the only remedy for a slow link.

## Choosing among them

The cost model's machine figures are fixed settings, and may be far from the truth. So a candidate is
predicted from what was measured: each machine's busy time for a cell, times its new block, plus the
rest of the measured step scaled by the ratio that the model gives for the two layouts' messages.

A new layout changes the bits. The first rule was a predicted gain of 8% after 40 s of imbalance, by
5 s averages, with each change doubling the wait before the next. It passed every simulation, whose
machines had steady speeds, and failed on 16 healthy one-core virtual machines. There it changed the
layout three times in 200 s (4 x 4, 2 x 8, 4 x 4, 4 x 4), gained nothing, and lost 15% to the restarts.
Two guesses were wrong. Such machines wander in speed by 1.3 to 1.6 times over tens of seconds. And
only about 60% of busy time goes with a block's volume; the rest is traffic, and goes with its faces.

So the second rule had two kinds of evidence. A machine that needs twice the median's time is acted on in
40 s, and the others are then taken as equal, since their last few seconds are mostly noise. Anything
milder needs two averages of 150 s that each predict 15%. Every change is then measured, and undone if it
lost. With simulated speeds that wander by up to 1.6 times, three hours pass without a change. The
price is that a steady twofold spread waits 5 minutes rather than 40 s, and that the tables' last rows
become 0.80, 0.86, 0.92 and 0.91, and 0.74, 0.72 and 0.72, because the model's solvers do not have the
traffic that the prediction now allows for.

## The third rule: try each plan on samples that it was not fitted to

The second rule was safe and nearly useless at scale. Among 200 machines a typical one idled for half
of each step, yet the leader waited five minutes, swapped only machines that were twice as slow, and
searched for seconds with its lock held.

The present rule keeps every machine's busy time for each 3 s. It fits an arrangement to half of a
stretch of them, computes what each sample of the other half would have taken, and does the same the
other way round. Noise then earns nothing on average. The cuts come from a model of the core's work
for any one block, so a candidate costs a few passes over the ranks, and a whole search takes 60 ms
on 1,000 machines and 220 ms on 4,000.

What I got wrong on the way:

| Guess | What happened | Cure |
| --- | --- | --- |
| Testing on the newer half is enough | A machine that had been slow for 12 s was swapped before it was named | Test both ways |
| A measured cost holds for any block | After a recut, machines with thin blocks looked fast, as the model gave them fixed costs that the simulation lacked. A second move gave them large blocks, and made the step 15% longer | Doubt a machine's time by a tenth of the logarithm of its change in work, and by 4% if it changes rank |
| Machines wander over tens of seconds | See below | A bar that rises with the job's own wander |
| A solver that waits has a free core | On real machines the tunnel takes 0.12 to 0.16 s of a 0.6 s step, partly while the solver waits | On a lone core, only its idle time counts as spare |
| A slow machine is always worth naming | It stayed in `status` after its block had been cut to suit it | Name it only while it is busier than the rest |

### What 44 real machines look like

These are the first traces of busy time, from `busy_trace.py`: 44 pinned machines for 90 s, and 40 for 150 s.

| | 44 | 40 |
| --- | --- | --- |
| Median machine's busy time, and the step | 0.33 and 0.67 s | 0.32 and 0.59 s |
| Lasting spread between machines, as a standard deviation | 15% | 14% |
| One machine's wander about its own mean | 15% | 14% |
| Correlation of that wander after 3, 6 and 12 s | 0.56, 0.27, 0.05 | 0.54, 0.24, 0.08 |
| The busiest machine by its median, and the busiest in a typical sample | 0.46 and 0.62 s | 0.43 and 0.53 s |

So only about half of the loss is to machines that stay slow. The rest goes to whichever machine is having
a bad few seconds, and no placement can win that back. The second job left out the four machines that
had been slowest before, by their remembered speeds, and never moved.

Replayed by `balance_benchmark`, those traces fooled the first version (2279734). Some 18 s stretch
in a few minutes always has a machine in a long bad spell, which both halves share. It promised 32 to
41% and got -7 to 18%. A stretch from the middle of a run must now beat 2.5 times the job's wander,
falling as one over its length. The stretch from the start is one look and not many, so it needs far less.

Steps in 10 minutes, over those of a job that never moves; means of 2 to 6 seeds, with a move costing 10 s:

| | 16, drawn | 48, drawn | 48 and 4 spares | 256, drawn | 40 and 4, trace | 256, trace |
| --- | --- | --- | --- | --- | --- | --- |
| No allowance for wander | 1.07 | 1.18 | 1.20 | 1.35 | 1.02 | 1.08 |
| With it | 1.07 | 1.17 | 1.18 | 1.36 | 1.02 | 1.22 |
| And fitted to mean costs, with no caution for erratic machines | 1.06 | 1.17 | 1.18 | 1.37 | 1.01 | 1.16 |
| With it, and a lower bar for long stretches (ab3faa8) | 1.06 | 1.17 | 1.20 | 1.33 | 1.05 | 1.20 |

The drawn machines have the traces' spread and wander, and one in 25 is 1.7 times slower. Differences
under 0.03 are noise. The replay trusts the model of a block's work, and takes a step to be 1.05 times
its busiest machine, so it is an upper bound. The traces are short and repeat, which flatters long stretches.

Cutting the first layout for equal speeds, with thicker or thinner rows at the walls, was priced and not
built. A wall block's band and its missing neighbour nearly cancel, and the model gave 2% at most on
the layouts that it would choose.

### Awkward worker counts

47 workers as 1 x 47 cost 83% more a point than 48, and a warning was no cure. A large job now steps on
the best count up to a tenth lower, if the model says that this is 10% faster: 45, as 5 x 9. Small jobs
use every worker, since their counts are meant as trials. The rest are left free, not reserved. A
reserved spare would idle while the queue waits, and a free one is taken first by a job that needs it.

## What real processes showed

- The neighbour of a throttled worker was named for its network, because its sends waited for a
  receiver that was stopped. A machine is now named for its network only if no peer is slower.
- A worker behind a 120 Mbit/s link was named for its network, and then for its disk as well, because
  saves waited for it too. A machine now has one cause, and the disk comes last.
- A job that has left a slow machine out sees a free worker and would grow back onto it. So the mark is
  stored, outlives the leader, and lasts an hour, doubled each time that it is earned again.
- A disk whose every sync took 3 s went unnamed, because it was compared with the time of a paced
  save. It is now compared with a save at full speed.
- With every link capped at 40 Mbit/s, rank 0 was named for its network: 9 ms held up in an 18 ms
  step, against 0.2 ms for the others. I expected it to send much more, and to cure that by comparing
  seconds for a byte. It sent 2% more. A token bucket queues only the sender that exceeds it, so this
  looks exactly like one slow link. Only a swap can tell, and after one that fails links are ignored.
- The first run with speeds spread over twofold shared its cores with other work, and showed nothing:
  the job kept 0.91 of its speed with a worker at half. The later ones held their cores at real-time priority.

## On 256 separate machines

The job moved once, on its first 30 s of evidence, to 11 x 23 blocks without three machines. It expected
a step 22% shorter, and got 15%: from 0.83 to 0.70 s. On six local workers with speeds spread over twofold, it
expected 28% and got 13 and 17%. So predictions run high. My guess is that machines which share a host slow each
other once none of them idles; I have not tested that.

## The allowance for the slowest machine in a plan

Means of three runs of `millrace bench`, over what the counts alone give:

| Machines | Cells and layout | Counts, s a step | Measured | Ratio |
| --- | --- | --- | --- | --- |
| 16 | 1024 x 256 x 256, 4 x 4 | 0.36 | 0.47 | 1.30 |
| 16 | 3072 x 128 x 160, 4 x 4 | 0.51 | 0.63 | 1.24 |
| 48 | 1152 x 256 x 672, 4 x 12 | 0.37 | 0.55 | 1.47 |
| 48 | The same, 3 x 16 | 0.39 | 0.54 | 1.39 |
| 48 | The same, 6 x 8 | 0.39 | 0.55 | 1.43 |
| 48 | The same, 2 x 24 | 0.44 | 0.66 | 1.50 |

A line through these rises by 0.112 for each doubling, and passes 1 at three machines. It was fitted to them
alone, though I had seen the run on 256. It gives 1.10 s a step for `cases/retau1000.toml` on 1,000
machines, written down before any such run. It does not know whether a job will move.
