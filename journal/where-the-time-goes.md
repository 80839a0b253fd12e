# Where the time goes

## The questions, written before the machines were started

The main job has not run on more than 200 machines since the longer step, the split sweep, coded saves and the quicker noticing landed. The tail grows with the count of machines,
so the largest cluster that can be had answers these, and a smaller one cannot:

1. In each phase of a step, when have half of the machines finished, when 90%, and when the last? What did they do until then, and why are the last ones last?
2. How long do a machine's slow spells last? That decides between quicker moves, more spares and slack.
3. Is dt in a box of 4 billion points within 5% of a small box's?
4. Do 4 billion points go on through hiccups, a loss a minute, a lost rack and a dead leader, beside forty clients? What breaks first?
5. What do a step and a save cost with the full-size run's pencils, at 24 billion points?

## The machines

**1,000 machines were refused, and 500 was the most,** so this is half the size that was asked for. Each was one virtual core of an AMD EPYC with AVX-512, joined by a tunnel that takes the same core.
Their hosts were far more crowded than [on the last visit](losses-on-separate-machines.md). The build was c2ecf2a0, the flow a `synthetic` start on a natural grid, in mixed precision with statistics.
Each figure is of one run. `benchmarks/solver/long_tail.py` makes the middle of the table from `bench --trace`.

## The table

| 462 ranks, ms a step | 2.0 billion points at Re_tau 1000; 99 steps | 11.5 billion, with the full-size run's pencils; 16 steps |
| --- | --- | --- |
| **It took** | **1,045** | **2,810** |
| The limit: arithmetic; bytes; both | 22; 28; **50** | 124; 107; **231** |
| What today's code needs if nobody waits: the mean machine's busy time | 170 | 729 |
| A lone pencil: the quickest machine; the median; the slowest | 52; 79; 288 | 313; 476; 2,538 |
| *Finished by half; by 90%; by the last, counted from the join before* | | |
| The solve's end, the correction, and sending the halo | 41; 94; 552 | 193; 339; 1,101 |
| Receiving the neighbours' halos | 107; 242; 579 | 366; 595; 1,223 |
| The stages, and the solve's first half | 190; 345; 1,026 | 780; 1,119; 2,752 |
| The join, which waits for everybody | 1,042; 1,060; 1,160 | 2,798; 2,817; 2,861 |
| **The long tail,** from 90% to the last | **681** | **1,633** |
| *Until 90% have reached the join, machines were* | | |
| Waiting for a neighbour's halo | 19% | 12% |
| Waiting in the join | 41% | 27% |
| Not waiting | 40% | 61% |
| On disk | None | None |
| *Computing; in the kernel and the tunnel; stolen by the host* | | |
| The middle fifth of the machines | 106; 55; 23 | 528; 158; 97 |
| The slowest tenth | 156; 92; 142 | 793; 266; 285 |
| The machines that were last, in the mean over all their steps | 255; 168; 246 | 1,088; 527; 732 |
| How many were ever last | 16 | 3 |

The limit counts 5 ns a point, which is the floor that the step's instructions and passes over memory set on a quiet core, and 10 ns of the same core for each byte of today's 2.75 and 10.7 MB. The step is 21 and 12 times that.
The tunnel's time partly falls while a rank waits, so the three shares add up to more than its time not waiting.

**The last ones were last because their machines were slower.** Every rank has the same work, there was no fault, and the messages on the critical path took 50 ms of the 1,045.
The three worst machines needed 694, 563 and 551 ms against the median's 134, and each jumped between 100 and 1,500 from step to step. A lone pencil's 15 s had found the same three.

| Leaving out so many machines, ms a step by the record | 0 | 5 | 10 | 20 | 46 | 92 |
| --- | --- | --- | --- | --- | --- | --- |
| Chosen from the first third of the steps, in the rest | 1,037 | 769 | 675 | 664 | 606 | 592 |
| Chosen with hindsight, once | 967 | 675 | 533 | 496 | 388 | 352 |
| Chosen anew for each step | 967 | 446 | 360 | 286 | 219 | 177 |

So it is the tail, and a choice of machines goes stale within half a minute. The cure is to move work often and without a pause. Less work for each machine comes second.

## The same pencils as a job

The job had 34 idle workers. In 200 s it made one takeover, of 20 ranks, which paused it for 7.0 s because one spare read for 6.3. The spares were simply the next by name.
Its mean step was 752 ms, and the median between rows 650, with the slowest 1% at 2.2 s. The first row came after 11 s. Saves of 18 GB took 4.6 and 7.9 s, during which a step took 1.3 to 1.8 s.

dt was 0.010 to time 0.6, and 0.0062 from time 1.4 to 1.9. I took the rows' `cfl` of exactly 2.000 for a limit on the worst cell. **That was wrong:** the kernel makes v implicit above 2, so the column is clipped there.
The limit that binds is the mean error at the walls, which rare bursts make. Small boxes are noisy samples of it: two seeds gave 0.0082 and 0.0107 to time 2.

## Four billion points under faults

2816 x 512 x 2835 cells on 462 workers ran for eleven minutes. Each solver was frozen for 0.2 s about every five minutes. Four machines vanished in silence and three with 30 s of notice, a rack of 12 vanished,
and so did the leader's machine. Forty clients each asked for something every 5 s.

No promise broke: the rows were 1 to 205 with no gap, no answer went backwards, and none of 4,941 requests failed. A request took 0.2 s, the slowest 1% took 0.9 to 1.4, and the worst 8.0, across the leader's death.

**But only 188 steps were saved, or about three tenths of the calm rate.** The time went here:

| | Seconds |
| --- | --- |
| Each notice: a takeover, two saves, and then a whole restart although the machine had been replaced | 36 to 55 |
| Each silent loss, until the next row | 13 to 16 |
| Of that: noticing; choosing workers; the slowest rank's set-up; the slowest reading; the first step | 5.5; 0.3 to 1.5; 2 to 5; 1 to 4; 2 to 5 |
| The longest time between saves, with two rollbacks to the same step | 163 |
| A takeover for speed | 4.1 and 8.4 |
| A step during a save, against 0.8 after a good takeover | 1.2 to 6.2 |

Recoveries also put machines back that had been named as slow, and a loss cancelled a move that had been decided.

## After the first cures: the questions

A successor now catches up while the job steps, idle machines are timed, halos are smaller, and a notice no longer forces saves. None of that can be judged on one machine, which has neither a tunnel nor
crowded hosts. About 200 machines show the tail, so they answer:

1. Do fewer bytes shorten the median machine's step, and the slowest one's, by more than their coding costs?
2. How long does a takeover pause the job now, and what does the job gain, with its spares counted?
3. What share of its rate does it keep with a loss a minute?
4. Does repeating arithmetic while a rank waits slow the job?
