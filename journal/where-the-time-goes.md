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

## After the first cures: what they showed

There were 212 workers like those above, and 192 pencils of 96 x 512 x 90 cells. **The hosts grew busier through the hour:** the same bench of one build took 500 ms at its start, and about 700 at its end.
So only runs in turn compare. The jobs ran at 09c24c58, which lacks the checks of arithmetic and the lasting tree.

| From `submit` to the last save at time 3, in this order | 0.5.0 | Now | 0.5.0 | Now | 0.5.0 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds | 411 | 214 | 406 | 211 | 431 | 208 |
| Steps | 675 | 338 | 675 | 338 | 675 | 338 |
| Mean ms a step | 590 | 600 | 581 | 598 | 614 | 576 |
| Each takeover's pause, s | 4.3, 2.5 | 2.0 | 5.7 | 1.7 | 10.5 | 1.2 |

**That is 1.92, 1.92 and 2.07 times, where the aim was 2.5, and all of it is the longer step.** Both releases had the same 20 idle workers. The shortest dt was 0.0079, as the eased limit had promised, and dt times
`max_divergence` stayed under 5.4e-5. On 32 quiet cores, 71 million points to time 5 had taken 94, 93 and 100 s at ceda7ea4, against 164, 159 and 167.

1. **Fewer bytes gain a few per cent.** With 2.15 MB against 2.73, two pairs of benches took 502 and 561 ms against 528 and 610. The median machine was no less busy: the coder takes what the tunnel gives.
2. **A takeover pauses the job for 0.5 to 2.0 s,** over eight of them, and three took under a second. Yet each job made only one in 200 s, and was no quicker for it than 0.5.0 with its long pauses. The replay
   had promised 1.2 times. The idle task's speed and a member's in the job are correlated by 0.62. A first job, while the hosts were calmer, took 425 ms a step where its bench had taken about 530.
3. That first job then lost machines, at gaps of 48 to 75 s. The shares are of its calm rate of 2.35 steps a second, which the hosts' drift makes too high a bar, by an amount that I do not know.

   | | Steps saved | Seconds | Share |
   | --- | --- | --- | --- |
   | From the first silent loss to the fifth | 327 | 242 | 57% |
   | From the third to the fifth | 142 | 125 | **48%**; the aim is 60% |
   | Two silent losses, and two with 30 s of notice | 376 | 239 | **67%**; the aim is 70% |

   Stepping stopped for 7.4 to 8.4 s, over seven silent losses. A notice cost one takeover, and no restart. Saves came every 17 s and took 2.4 to 4.3. The first loss cost 251 steps, since the job had been calm.
   **No takeover for speed was made while the attempts lasted only a minute,** and the pace fell from 0.35 to about 0.55 s a step in those minutes. I did not separate that from the saves' cost and the hosts' drift.
4. **Repeating strips does not slow the job measurably,** though it takes 55 ms more of the median machine's idle core. These are benches at a6c0f83e, of 12 s each, in turn:

   | ms a step | First | Second | Third |
   | --- | --- | --- | --- |
   | As it is | 682 | 641 | 721 |
   | Repeating nothing | 704 | 593 | 732 |
   | 0.5.0 | 755 | 667 | 788 |

### The table again

This is the last bench that repeated nothing, since repeated strips would count as computing. It has 192 ranks and 18 steps, so it is smaller than the first table's job.

| ms a step | |
| --- | --- |
| **It took** | **732** |
| The limit: arithmetic; today's 2.3 MB; both | 22; 23; **45** |
| *Finished by half; by 90%; by the last* | |
| The solve's end, the correction, and sending the halo | 51; 124; 337 |
| Receiving the neighbours' halos | 141; 248; 367 |
| The stages, and the solve's first half | 242; 387; 726 |
| The join | 741; 758; 788 |
| **The long tail** | **339** |
| Until 90%: waiting for a halo; in the join; not waiting | 19%; 35%; 46% |
| Computing; kernel and tunnel; stolen, for the middle fifth | 124; 86; 32 |
| The same for the slowest tenth | 148; 110; 236 |

## What stands in the way

The step is 16 times the limit, and no one change is left that gains much.

- **The slowest tenth compute only a fifth longer than the median machine, and lose 236 ms a step to their hosts.** Which of them is last changes from step to step. By [the replay](shadowing.md), even moves that cost nothing
  leave the step at five times the median machine's work.
- So less work helps only in proportion: halving all computing would take about a fifth off the slowest machines' time, or two fifths if the stolen time fell with it.
- The designs that do not wait for a spike are a step of slack, which [lost to its own bookkeeping](late-far-field.md) when machines were steadily slow, and twins for the suspects. On hosts like today's, where the last
  machine of a step is often one that is usually sound, slack deserves a second trial.
- On machines that are not shared, there is no such tail, and [the step's own work](sheets-in-the-cache.md) is what is left.
