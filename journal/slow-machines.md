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

A new layout changes the bits, so it must gain 8%, after 40 s of imbalance. Each change doubles the
wait before the next. With a slowness that moves to another machine every 90 s, an hour has at most 8 changes.

## What real processes showed

- The neighbour of a throttled worker was named for its network, because its sends waited for a
  receiver that was stopped. A machine is now named for its network only if no peer is slower.
- A worker behind a 120 Mbit/s link was named for its network, and then for its disk as well, because
  saves waited for it too. A machine now has one cause, and the disk comes last.
- A job that has left a slow machine out sees a free worker and would grow back onto it. So the mark is
  stored, outlives the leader, and lasts an hour, doubled each time that it is earned again.
