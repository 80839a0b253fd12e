# Moves that the job steps through

This replaces the move of [placing.md](placing.md), and changes three of its rule's constants.

## The problem

On 462 one-core machines a step took 1,045 ms while the median machine was busy for 134. The slowest lose much of their time to their hosts. Stolen time is correlated by 0.91 after 10 s, 0.68 after 40 s and
0.41 after 160 s, so leaving slow machines pays, but it must be done again every half minute, for dozens at once. A takeover stopped every rank while the states crossed the network, and the worst of 20 such
passages decided: the job stood still for 4.1 to 8.4 s. So it made one takeover in 200 s, to spares that it knew nothing about.

## The replay

A script ran the rule of `rule.cpp` against recorded busy times, with the solvers' windows of 3 s. A move that stops the job cost 2.5 s and 0.15 s a rank, and came 3 s after its decision. One that it steps through
cost 0.35 s of pause and 0.6 s of slower steps, and came after 6 s. A timing of a spare saw its slowness to the power 0.6, with 15% of noise.

The first two columns are recorded steps. The last two take each machine's rank in stolen time, second by second, and give it the recorded step of the machine with that rank. That spreads them too evenly, and is
no prediction of a step. The constants were chosen on the first three, and the last was recorded later. Figures are ms a step, **with the spares' work counted**, as means of two shuffles of the machines.

| Each row adds to the one above | 200, for 230 s | 462, for 100 s | 462, 400 steps | 462, 1,080 later steps |
| --- | --- | --- | --- | --- |
| No spares | 512 | 967 | 965 | 965 |
| As it was: 4% spares, and moves that stop the job | 483 | 891 | 891 | 859 |
| Moves that it steps through | 461 | 794 | 828 | 826 |
| 10% spares | 462 | 828 | 763 | 757 |
| 0.05 s for each rank, in place of 0.25, and estimates over 15 s in place of 30 | 449 | 739 | 736 | 746 |
| Spares are timed | 433 | 696 | 737 | 712 |
| **The job starts on those that were timed as quickest** | **448** | **554** | **720** | **720** |

| The last row, but with | | | | |
| --- | --- | --- | --- | --- |
| Moves that stop the job | 457 | 604 | 789 | 828 |
| A pause of 1 s | 444 | 561 | 740 | 730 |
| 4% spares; 16% | 463; 443 | 634; 568 | 826; 700 | 835; 715 |
| A pause of 1 s, and 5% of the time for pauses in place of 1.5% | 457 | 561 | 724 | 726 |
| That, and 2 s in place of the 6 s that excuse a freeze | 437 | 584 | 733 | 742 |
| Moves that cost nothing, made at any gain | 401 | 544 | 642 | 676 |

A rank's price is now a twentieth of the pause, since 0.05 s lost 2.2% to short spells in `Crowds`, whose pauses are 5 s. Differences under 20 are noise. Neither half is worth much alone: more spares and better knowledge gain 4% on the later steps while moves stop the job, and cheap moves gain 4% with the old spares. Together they gain 19%.

**I had expected that moving every 10 to 20 s would pay.** It does not: the rule's own pace, about every 35 s, is as good, since a move still costs a second and evidence of a few seconds is mostly noise. So the budget and
the 6 s stay. Even free moves leave the step at five times the median machine's, because a machine that is usually sound can take 1 s over a single step. No placing cures that.

## The move

| Option | Why not |
| --- | --- |
| Stop, but trim the rest: no settling, no restoring by the ranks that stay | The passage is 6.3 s of a pause of 7.0 |
| The predecessor passes its messages on | It is the slow machine. This is why [takeovers.md](takeovers.md) had rejected shadowing. Its peers have the time, so they send the copies |
| The successor restores as from a save | That takes two exchanges of halos by every rank, and a sweep to settle. An *image* has the ghosts, for 15% more bytes, and nobody else takes part |
| Copy the state aside, and code it in the background | Twice the memory, and fresh pages are dear on virtual machines. Not tried |
| Lasting twins for suspects, and the first answer wins | A twin takes a spare, as a move does, and gains over it only when that spare is slow. Not built |
| **Shadow, compare, and change places** | Chosen. `run_takeover.cpp` has the steps |

The shadow runs the code of any rank, with its sends dropped. Whatever its predecessor decides by itself, such as rank 0's signal, it is told. Three things were not obvious.

- **A shadow can finish a sum before its parts have come,** since the result reaches it from its parent whatever it does. It would then pass a stale part up once it could speak. So a result now waits for its round's parts.
- **A successor that is no quicker than the job never catches up,** as in a drain among equal machines. Once it has gained nothing for three steps the job waits for it, which costs what the old move did.
  A required save ends the shadowing in the same way, so no shadow ever saves.
- **The two solvers' sums are compared before the change.** That checks the passage, the copies and the spare's arithmetic at once. If they differ, either may be wrong, and the job goes back to its save.

The unit tests passed at once, and so did every comparison of bits. A run of 60 drains with kills did not: a rank that moved back to the worker which it had left was told everything twice,
since its predecessor still had a line to that seat. It cost only a takeover that was called off, which no test had looked for.

Only rank 0 and the ranks that move now tell the leader of a takeover. Before, every worker sent three heartbeats for each.

`slow_machines.py processor` holds one of three workers to a third of its core, with 177 MB of state in double precision and links of 800 Mbit/s. These are three runs of each build, in turn, on a very busy machine:

| Seconds | Before | Now |
| --- | --- | --- |
| The pause | 1.9, 2.1, 2.0 | 1.19, 1.26, 1.26 |
| Of that, the slow machine codes and seals its state | | 1.03, 1.05, 1.07 |
| Of that, waiting for the successor | 1.7 in the first | 0.00 |
| Lost by the steps that were taken meanwhile | | 0.32, 0.23, 0.18 |

**So the aim of a second is missed there,** and the gain is a quarter once the slower steps count. What is left is the slow machine's own work, 0.35 s of a whole core. A sound worker with 3 million points in mixed precision
paused for 0.20 s, once. What shadowing removes is the network's tail, which one machine does not have: **it has not yet been timed on separate machines.** The successor's peak of memory rose by 30 MB, where stepping takes 210.

The next gain would be to take the state from a save's fragments, so that the slow machine does nothing. That needs the peers to keep their messages since that save.

## What attacking it found

Nine kinds of flow took four takeovers each, with rank 0 and with neighbours together: turbines with both inflows, blowing, opposition, slip, cubes, scalars, both transposes, `rk3`, `cfl = 4.5`, planes, boxes and snapshots.
Then 49 drains each met a fault at a random moment in their first 0.9 s: the source, the spare, a neighbour or the leader was killed or frozen, or the job was paused or extended. Eight more came as a job ended.
Every row and every array had the bits of a calm run, nothing hung, and no lost spare or freeze cost a step. These went wrong:

| What | Cause | Now |
| --- | --- | --- |
| A successor with 60 MB to spare under `ulimit -v`, and a low priority, ran out of memory | The predecessor sent what it had room for itself. Copied messages were not counted during the reading, nor on the peers that queue them | Each process follows its free memory, and the successor's news gives its room |
| 140 lines of "holds the job back" in 200 s, on 462 machines | One event for each machine, of the kind that takeovers and strikes have | A kind of their own, once a minute |
| In the leader's model, 50 workers of one machine got 45 ranks or 48 by their timings | Those only measure each other, so `run` could differ from itself | They are not timed, and their speeds choose no layout |
| ThreadSanitizer reported a race in mixed precision with two threads | The sum of a rim loaded a whole vector, and masked off ghosts that another thread was decoding. No value was wrong | The load itself is masked |

Counting the pool's peak of buffers was tried first for the memory. A peak lasts, so the limit would either rise with each takeover or hold for ever once it was reached.

Two weaknesses stay. The job takes at least one step before it can hurry, so with transposes a successor must hold all of a step's messages: `transpose2` on two ranks still ran out with those 60 MB, and the takeover was called off.
And a spare whose sums differ, though it passes its own checks, costs the unsaved steps and is not remembered, so a later move may choose it again.

## Knowing a spare's speed

| What was known of 462 machines | Its correlation with the logarithm of their busy times | ms a step without the worst tenth by it |
| --- | --- | --- |
| Nothing | | 967, with all |
| A lone pencil's time, just before | 0.76 | 611 |
| Time stolen while idle, just after | 0.66 | 646 |
| Both | 0.85 | 560 |

An idle machine has time stolen only as it wakes, so that is a measure of how long its host takes to wake it. A solver wakes for each message, and a lone pencil never does. So the fixed task now has two halves: half a
second of reading 8 MB, and half a second of naps of 1 ms. It is compared with the median worker's, where it was compared with the machine's own. **The task itself has not been checked against busy times on separate
machines.** It stands for those two measures, and its weights are a guess from their fit.

A job leaves a tenth of a cluster idle, in place of a twenty-fifth, if the timings say that the step would gain more than the work that this adds. So two identical submissions that ask for a whole cluster of uneven
machines can get different layouts. The further spares are not held back from the queue. The count does not follow losses: at one a minute, a twenty-fifth of 200 machines lasts for eight minutes with no newcomer.
