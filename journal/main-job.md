# The main job of 0.4.0 on separate machines

## The questions, written before the machines were started

On 32 cores the new step makes 1.06 to 1.36 times 0.3.0's simulated time an hour, and 10,000 simulated workers recover in 2 s.
That machine has no tunnel that takes the solver's core, no machines of unequal speed, and no machine that vanishes in silence.

About 100 machines, for a quarter of an hour, are enough for these:

1. Where does the slowest machine's core go, and how much of a step does it wait? That decides between less work and fewer waits.
2. Do the sheet, the tree and the cipher work between real machines, through a rack's silent loss and the leader's death?
3. Do the scripts work, before a mistake costs ten times as much?

Only 1,000 can answer these:

4. Does dt at four billion points stay within 5% of a small box's, and do the checks for wrong bits raise no false alarm there?
5. What is the ratio to 0.3.0 on the main job, and what limits it?
6. Do up to 10,000 real workers behave as the simulated ones did?

A second start of 102 machines, for two minutes, asks what the first could not, since its rings were under 14 long: what a hop costs to
an idle and to a busy machine, and whether the brief freezes are TCP's timeouts.
A third asks whether thin strips in the band, which lose on a quiet core, win on machines whose memory is slow. No core here is like those.

1,000 machines could not be had: 500 was the most. So question 5 was answered on half the job, with the same pencils, and question 4 with
pencils twice as long. All machines had one core, the coordinators too, and a tunnel that takes that core's time for every packet.

## On 96 machines: the step is the slowest machine's work

At c8683e9d the slowest machine waited for 3 ms of a step of 331. I had expected the chain of messages to be a quarter of it.
[chain-of-waits.md](chain-of-waits.md) has the traces that confirmed this.

| ms a step | Stages | Correction and coding | Decoding | Busy in all |
| --- | --- | --- | --- | --- |
| The median machine | 55 | 25 | 9 | 132 |
| The slowest | 174 | 67 | 22 | 291 |

I guessed that the slow machines' neighbours were emptying their shared cache, and that shallower tiles would cure that. They did not.

| Rows of a tile, one run each | 90 | 46 | 30 | 16 |
| --- | --- | --- | --- | --- |
| The median machine's stages, ms | 51 | 56 | 59 | 65 |
| The slowest one's | 120 | 114 | 138 | 147 |

A queue beside the job showed another loss. Small jobs took the quickest idle workers, so recoveries put back machines that had just been named as slow.

## Against 0.3.0, on 476 of 496 machines

1632 x 512 x 2520 cells at Re_tau 1000, in mixed precision with a first cell of 0.3 wall units, from one `synthetic` start to time 3, with statistics
and saves. The runs are in their order. Eleven minutes of faults lay between the first pair and the others.

| | Steps | Mean dt | s a step | The median machine's busy ms | From `submit` to the last save, s |
| --- | --- | --- | --- | --- | --- |
| 689df3fb | 435 | 0.00691 | 0.354, 0.399, 0.350 | 139, 137, 146 | 161.0, 181.1, 159.5 |
| 8922feef | 265 | 0.01133 | 0.383, 0.369, 0.402 | 131, 131, 145 | 109.1, 105.5, 113.5 |

**That is 1.48, 1.72 and 1.41 times, and the target was 2.** All of it is the longer step, 1.64. A step costs the median machine what it did, since
the checks for wrong bits, the cipher and the extra implicit lines use up what the kernels gained. The accuracy is equal only in developed flow:
in these first time units the step's error at the wall is [over twice what it was](thin-cells.md).

What limits it is the tail. In a trace of 130 steps on 495 machines, a step took 389 ms, and these were the machines' times in it:

| The slowest | Second | Fifth | Tenth | 20th | 50th | Median |
| --- | --- | --- | --- | --- | --- | --- |
| 379 | 316 | 261 | 229 | 197 | 166 | 116 |

I ranked the machines by the first steps, left the slowest out, and replayed the last 65 with the others' work scaled up.

| Left out | 0 | 5 | 10 | 20 | 50 | 100 | 200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| By 10 steps, ms | 378 | 314 | 311 | 303 | 322 | 349 | 459 |
| By 65 steps | 378 | 359 | 303 | 302 | 293 | 321 | 375 |

So today's one spare in 25 is enough. The model promises a fifth from a quicker first move, but I left the rule alone. That gain comes once in a job of
weeks, and it does not last: in the long run below, two moves that each promised 28% gave nothing that I could see. Over minutes the slow machines are others,
and the spares are those that were slow before.

## 4.2 billion points under faults, for 11 minutes

8922feef on 476 machines, with pencils of 192 x 512 x 90, a probe, a queue of 200 jobs and forty polling clients. From 150 s to 630 s, one machine a second froze for 200 ms.

| | Seen |
| --- | --- |
| Steps to time 3 | 276, against 263 on 71 million points, so dt is 4.7% shorter. The seeds differ. 0.3.0 took 461 on 4.1 billion |
| dt from time 3 to 6 | 0.0103. The shortest step was 0.0046 |
| False alarms | None in 636 steps |
| Three bits flipped in one solver | Named within a step or two. Stepping stopped for 9.4 s, 6.8 of them while a slow spare read its pencil. The next new row came after 58 s |
| A rack of 12 cut off in silence | Stepping stopped for 12.3 s, and the next new row came after 112 s. Full protection was back 19 s after it had fallen |
| The leader killed | No new attempt. The longest wait of any command was 5.4 s |
| A machine at a fifth of its speed | Named after about 10 s, but replaced only 65 s later, since a move just before had put the job in debt |
| 12,263 commands | None failed, and the medians were 0.06 to 0.08 s. No step or saved step went back, and no row was skipped |
| Saved time an hour, from commit to commit | 33 |

The final bits were not compared with an undisturbed run's. The rows that were computed twice agreed.

## 9,920 real workers, twenty on each machine

| | Seen, once each |
| --- | --- |
| All start at once | [Only 1,427 ever joined](bugs/thousands-of-workers-never-join.md). Mended |
| They start over a minute | All had joined after 80 s |
| 9,600 ranks step | 0.5 s a step. The leader's process takes 12% of its core and 410 MB |
| A machine with 20 crashes | One new attempt. Stepping stopped for 14 s |
| The leader is killed | No new attempt, and the job went on. The next led only after 22 s |
| One save's slow disks | Their 300 events erased the job's log. Mended |

Three things were open, and simulated workers show none of them, since their packets cost a coordinator nothing.

- After that change of leader, all 9,900 still talked to the leader without a relay 25 s later. Its core stayed full for the 70 s that I watched, and rows came in bursts.
- A follower's core is about 40% busy, though its process takes 3%. I guess that this is TCP's keepalive on 9,900 idle links.
- While half the workers were missing, the leader spent most of its time inspecting the save that it could not read. After the mended cold start,
  protection was not back within a minute of the new attempt.

Since then, [the tree forms under such a load](bugs/tree-does-not-form-under-an-overrun-leader.md), an idle link is probed every 150 s in place of 20,
and [a survey looks up less](leader-at-ten-thousand.md). None of these has run on so many real workers, so the guess is still one.

I did not see stepping resume after that cold start. Its save was of 8922feef, whose unreleased stepping state the newer build refuses.
