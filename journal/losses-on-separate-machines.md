# Losses on separate machines

## The questions, written before the machines were started

One machine has no tunnel that takes a solver's core for each byte of a save, no hosts that freeze a machine for a second, and no 192 ranks that must all go back to a save at once.
Release 0.5.0 kept a fifth of its rate there with a loss each minute, where one machine had shown about the same, but the cures all depend on those three things. So 200 workers, for a quarter of an hour, answer these:

1. Does giving a silent machine up after 5.5 s raise false alarms among 200 shared machines?
2. What share of its rate does a job keep with a loss each minute, and where does the rest go?
3. What does a coded save cost there, and how long does it take to commit?
4. Do cloned virtual machines count as separate machines in `protection`?
5. With the longer step and the first changes to the sweep, where does the median machine's time go, and the slowest one's?
6. (Added during the run.) A lone pencil takes 81 ms there, and 132 on the slowest fiftieth, but joined ones take 180 and 500. Is that because a machine that sleeps between steps loses its place on its host?

## What they showed

One run of 14 minutes at 88163cce: 1536 x 512 x 1080 cells at Re_tau 1000, on a natural grid in mixed precision, from a `synthetic` start with statistics on. It had 192 pencils on 200 `--ephemeral` workers
in ten racks. Each machine was one virtual core of an AMD EPYC with AVX-512 and 1 MB of L2, which is a later one than 0.5.0's figures had. So they do not compare directly.
A silent loss cut a machine off, and it came back 25 to 30 s later with an empty disk and another name. The gaps were uneven, from 48 to 75 s.

That build fitted its saves to the last gap between failures. [The rule has since gone](save-interval.md), as it gained nothing at random gaps, so these shares may be a little high.

The client's trace was too large to fetch, and I had given the machines back before I saw that. So the figures are from the job's `logs`, to the second.

| | Steps saved | Seconds | Share of the calm rate |
| --- | --- | --- | --- |
| Calm, with two takeovers for speed | 396 | 207 | 1.91 steps a second |
| Five silent losses, from the first | 333 | 303 | 58% |
| The last three of those | 215 | 190 | **59%**; the target is 60% |
| One with 30 s of notice and one silent | 143 | 115 | **65%**; the target is 70% |

1. **No false alarm.** Each of the eight restarts followed a loss.
2. Stepping stopped for 9.6, 9.7, 7.4, 7.6, 8.4, 8.3 and 9.6 s, against a target of 8. The loss was noticed after 4.9 to 5.9 s, and the first row came 1.9 to 4.2 s later. The slowest rank's set-up took up
   to 2.4 s where the median's took 0.15, and its reading up to 2.2 s. Then 0 to 27 steps were done again, and 55 after the first loss. A takeover paused the job for 1.4 to 3.7 s.
3. A save is 7.7 to 8.4 GB, or 9.1 to 9.8 bytes a point, and commits in 3 to 5.4 s. Saves took 1.0% of the calm time. Under losses they came every 15 to 25 s, and the pace was then 0.45 to 0.9 s a step.
4. They do: `protection` was 6 machines. It showed 2 or 3 once a machine had returned under another name. That figure is a lower bound, which divides by the most workers that any machine has
   *listed*, and the old name stays listed for ten minutes.
5. A step took 510 to 540 ms. The median machine was busy for 180: stages 69, correction and coding 34, decoding 11, solve 35. The slowest was busy for 470 to 540.
   The mean dt to time 3.6 was 0.0078, where 0.5.0 has 0.0046. It was 0.011 by time 9.
6. No new trial was needed: [spinning](chain-of-waits.md) had been tried twice. Instead each machine's `/proc/stat` was read every 10 s for a minute, with a save about every 25 s.

| % of the time, in 1,152 spells | User | Kernel | Stolen by the host | Idle |
| --- | --- | --- | --- | --- |
| The middle fifth | 20 | 13 | 6 | 63 |
| From the 90th to the 98th percentile | 21 | 15 | 29 | 35 |
| The busiest fiftieth | 22 | 16 | 39 | 22 |

**The slowest machines do the same work as the others, and their host takes about as much again.** So their time is twice the sum of all that runs on them, and the tunnel counts as much as the solver does: the kernel's
share is mostly its packets, and its own process takes 5 to 6% of the time. A quicker sweep can therefore reach only about two fifths of the slowest machine's time. Fewer bytes, in the halos and in the saves, reach about as much.
The rest needs a way not to wait for a machine whose host is busy. Moves do not give that: the three that were made promised 15 to 40%, and others were then as slow.
