# The figures of 0.4.0

## The questions, written before the machines were started

[The last run](main-job.md) was of a build from before the work on the kernels, the threads and the tree, and the comparison with PowerLLEL was of 0.2.0.
One machine cannot show what a tunnel and unequal machines do to either code.

250 machines, in three groups at once for a quarter of an hour, answer these:

1. What does the release gain on 0.3.0 on 96 machines and a natural grid, in each precision?
2. How does its step compare with PowerLLEL's, `baseline`'s and 0.3.0's on 48?

These need 500:

3. What is the main job's ratio with the code that ships?
4. With 10,000 real workers, does the tree now form again after a change of leader, and does a job step after a cold start?

Three pairs of runs on 1,000 machines would take nearly all of the 490 core-hours that are left, and leave none for the other questions.

## What they showed

The build was f80786ed. Later commits change one rule of the queue and one message. [performance.md](../docs/performance.md) has the tables.

| Saved time an hour over 0.3.0's, pair by pair | Measured | Target |
| --- | --- | --- |
| 476 machines, first cell 0.3, mixed | 1.34, 1.54, 1.45 | 2, on 1,000 |
| 96 machines, natural grid, mixed | 1.08, 1.27, 1.20 | 1.5 |
| The same, in double | 1.20, 1.35, 1.15 | 1.5 |

**All three are missed.** dt is 1.64 and 1.33 times as long, but a step on a cluster is dearer: by 3 to 18% on 476 machines, and by -3 to 21% on 96. I had expected
the later work on the kernels to show. On one quiet core the two steps cost about the same. On 48 machines the median one was busy for about 7% longer in mixed
precision and 17% in double, with the checks for wrong bits, the cipher and more implicit lines. I did not separate those. 0.3.0 also replaced its 8 to 16 slowest
machines in each of its runs on 476, and the shorter runs of 0.4.0 ended without a move.

A step still waits for its slowest machine, which is busy for 2.5 times as long as the median one. [The earlier run](main-job.md) has what was tried against that.

PowerLLEL's best layout on 48 machines was 48 x 1, at 2.46 s, against 2.75 for 12 x 4 and 2.81 for 6 x 8, once each. Its runs timed six steps, and `baseline`'s six to nine.
On eight cores 2 x 4 beat 8 x 1. Their longest steps were not sought again, since neither code has changed.

On those 48 machines 0.4.0 only regains, in double, [what 0.2.0 made](earlier-figures.md). 0.3.0's dt there is 0.0075, where the manual had 0.2.0's 0.0087.

## One machine

The target of 1.5 is missed on one machine too: 1.25 to 1.40, from a dt that is 1.30 times as long. `demo` makes 1.44. Two shipped cases are up to 9% slower in their first
steps, where dt has yet to lengthen; whole runs of them were not timed. The time to the first row fell from 2.31 to 1.47 s from a `synthetic` start, and rose from 0.69 to 0.75
from a save. Both were to be halved. The three runs with 1,000 simulated workers shared the machine, with ten cores each.

## 9,920 real workers again

Twenty on each machine, with one core for each coordinator. Each event happened once.

| | Before the mends | Now |
| --- | --- | --- |
| 9,424 start at once, beside 496 | They never joined | All had joined after 25 s |
| From `submit` to the first row, on 9,600 ranks | | 9.5 s |
| The leader's process while they step | 12%, 410 MB | 8 to 10%, 330 MB; 26% and 375 MB around a save |
| A follower's whole core | 40% | 12 to 34% |
| The leader is killed: the next one leads after | 22 s | 11 s. No new attempt, and rows stopped for 14.5 s at most |
| Workers without a relay then | All, 25 s later | 5,281 after 8 s, and 312 after 24 s |
| The new leader's core | Full for the 70 s watched | Full for 15 s, then 44 to 85%, with a save every 25 s |
| Every machine loses power | Joined after 70 s; no step was seen | Answers after 26 s, a new attempt after 45 s, steps from the save after 86 s, the next save after 120 s |

So the tree forms again, and a job survives a cold start. Neither is as quick as with simulated workers, whose packets cost a coordinator nothing: here the tunnel and
the kernel take over half of its core. In the cold start the overloaded leader also lost its term, 10 s after it had begun the attempt. The attempt went on under the next.
