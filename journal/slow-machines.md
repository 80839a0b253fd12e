# A slow machine and no spare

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

So there are now two kinds of evidence. A machine that needs twice the median's time is acted on in
40 s, and the others are then taken as equal, since their last few seconds are mostly noise. Anything
milder needs two averages of 150 s that each predict 15%. Every change is then measured, and undone if it
lost. With simulated speeds that wander by up to 1.6 times, three hours pass without a change. The
price is that a steady twofold spread waits 5 minutes rather than 40 s, and that the tables' last rows
become 0.80, 0.86, 0.92 and 0.91, and 0.74, 0.72 and 0.72, because the model's solvers do not have the
traffic that the prediction now allows for.

## What real processes showed

- The neighbour of a throttled worker was named for its network, because its sends waited for a
  receiver that was stopped. A machine is now named for its network only if no peer is slower.
- A worker behind a 120 Mbit/s link was named for its network, and then for its disk as well, because
  saves waited for it too. A machine now has one cause, and the disk comes last.
- A job that has left a slow machine out sees a free worker and would grow back onto it. So the mark is
  stored, outlives the leader, and lasts an hour, doubled each time that it is earned again.
