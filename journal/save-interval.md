# How often to save, and how gently

## The interval

0.1.0 saved after 33 times a save's time to commit. That bounds the cost, but it knows nothing of failures, and it makes a
gentler save a rarer one: 17 s to commit would have meant nine minutes of work at risk.

The interval is now Young's, from the stepping time that a save loses and the failures that the leader has counted.

- **The cost** is the time from a save's start to its commit, less what its steps took before. One measurement is good to
  about a second, as the tables below show. So it is a mean of eight, and the limit is 2.5% to keep 3% safe.
- **The rate of failure** needs a guess until there has been one. A guess worth a whole failure in a machine-year would
  hardly move: on 1,000 machines the first real failure would take the interval from 430 s to 310 s. Worth a tenth of a
  failure, it goes from 300 s to about 110 s.
- **A lower limit of 0.5%** is there because Young's formula gives a small job on a sound cluster ten minutes or more.
  Exports and branches see only saved steps, so that would be a poor trade for 0.2% of the time.

These are calculations and unit tests. No long run has compared the two rules.

## Steps within twice the median

A save is 176 MB, and sending it takes the slowest of 960 one-core machines some 4 s of its core. Within the planned 7.5 s,
that doubles the 30 steps meanwhile, which are over 1% of all steps. So a commit within 10 s and steps within twice the
median cannot both hold on such a machine.

| Option | Why, or why not |
| --- | --- |
| Send at full speed, so that under 1% of steps are touched | It meets the letter of the target by stopping the rows for seconds |
| Always take 20 s | Machines that can afford 8 s would lose 12 s more at each failure |
| **Plan for 7.5 s, and stretch that while steps take over 1.45 times as long** | Every worker sees the same steps, so none has to tell another |

Three saves each, on three one-core namespaces with pencils of 96 x 512 x 90. The machine's load average was 20 to 80.

| | Step, s | Usual step in a save, in steps | Commit, s | Lost, s |
| --- | --- | --- | --- | --- |
| The fixed pace | 0.30 to 0.44 | 1.5 to 1.85 | 7.6 to 7.9 | 3.2 to 3.7 |
| Stretched, going on from where the last save ended | 0.31 to 0.35 | 1.1 to 1.4 | 12.6 to 16.2 | 3.4 to 4.5 |
| **Stretched, going on from the last save's mean** | 0.33 to 0.36 | 1.25 to 1.4 | 13.0 to 17.8 | 3.9 to 5.4 |

The time lost does not fall, and may rise by a second; part of that is the statistics, below. What remains at about twice
the median is the one step with the copy, which is 0.2% of the steps or less. I left the copy alone: it took 0.05 to 0.16 s.

## Wrong turns

- **The benchmark could not make a save dearer.** Doubling the tunnel's cost for a byte changed nothing. The stand-in had
  a session of its own and, it seems, got at most half of the core, which the halos already used up. With a higher
  priority in the same session, a save lost 3.7 s, as on real machines.
- **Only rank 0 braked in a job's first save.** The first "step" that a worker times includes its start. Other ranks
  report half as often, so their mean of quiet steps was still far too long 150 steps later.
- **A long step near every commit** looked like the deletion of the old save. It came at steps 169, 329 and 489, so it
  is something that recurs every 160 steps, probably the dearer samples of the statistics.

## Rebuilding

The leader gave a worker two repairs at a time, and looked again a second later. So the time went by the count of
datasets, and a job with a probe keeps one for every save. It now gives up to 32 that come to 32 MiB, and fills each place
as it comes free. With about 205 datasets and 4.6 MB on the lost worker, rebuilding took 108 s in 0.1.0 and takes 2.8 s.

## An outage is not a save's cost

The cost was bounded by the shortest recent time to commit, which protects against one delayed save among several, but
not against a delayed first one. That put off the second save, and only the second could have corrected it. For a small
job whose saves cost nothing, in `SaveSchedule`'s test:

| The first save waits | Next save after, if the steps went on | If they stood still | Now |
| --- | --- | --- | --- |
| 5 s | 142 s | 1,020 s | 20 s at most |
| 20 s | 520 s | 1,780 s | 20 s at most |
| 50 s | 1,277 s | 1,955 s | 20 s at most |
| 3,000 s | 3.5 hours | 33 hours | 20 s at most |

| Option | Why, or why not |
| --- | --- |
| The leader marks a save that met trouble | It does not know of its own absence, a frozen holder or a stalled disk, and each new cause would need a mark |
| Believe no timing until there are two | Two delayed saves in a row bring the fault back, and a dear job saves at the guess once more |
| **Each timing may at most double the interval** | It needs no cause. A job that wants 600 s pays for three more saves in each attempt |

The doubling starts from the guess for the pencil's size, not from the 10 s that follow a rollback. From those, a large
job would pay for a further two or three saves after every failure.

## The rule in 0.4.0

The interval is sqrt(2 C M), for a save that costs C seconds and a failure once in M seconds.

- **C** is the time from a save's start to its commit, less the time that the steps taken meanwhile would have needed
  without it. It is the mean over the last eight saves with the job's present layout, with a cautious guess counted as one
  more.
- **M** comes from the leader's counts of the failures that set a job back, and of the seconds that machines spend on
  jobs. Both counts fade by half in two days. A new cluster expects each machine to fail twice a year, and the first
  real failure outweighs that guess.

The first save comes after 10 to 60 s, by the size of the pencils, or 10 s after a failure. Each of a layout's first seven
saves can at most double the interval. So one save that was held up, as by a full disk, does not leave the job unsaved
for long.

## A spell of losses

On 192 machines, a job that lost one each minute kept a fifth of its rate. It saved once in each attempt, after 10 s. The cluster's count holds
all the calm time of the last days, so it took about a day to notice. The rule was also in rank 0, which learned a save's cost from its own second
save, and forgot all in a takeover. Now rank 0 reports each timing at once, and the leader stores it and sends the interval.

### The time between failures

The job keeps the seconds of stepping between its last nine failures. The last one, two and more are each a sample, and the worst holds.
After one failure that gives 40 s and twice the time since. So a lone failure costs some tens of extra saves in the hours that follow, by calculation.

| Wrong guess | What happened |
| --- | --- |
| The samples relax by themselves | In the leader's simulation, 50 minutes after eight losses a job still saved every 52 s. A sample is now dropped once the calm has lasted six of its gaps |
| The presumed calm of 20 s needs tuning | From 10 to 30 s the model below differed by a point at most |
| Young's interval is enough | It is for random losses. At even gaps of 60 s the third save began just too late, every time, and a real job kept 53% |

### Even gaps

A rolling restart gives even gaps, and so does our benchmark. These are modelled shares, for a save that costs 2.5 s and commits in 3.3, and a stop of 7.4 s.
In brackets are those for 8, 11 and 10 s, which stand for pencils of 25 million points with smaller saves.

| | Even gaps of 60 s | The worst even gap from 45 to 75 s | Random, 60 s | Random, 120 s |
| --- | --- | --- | --- | --- |
| Young's interval | 52% (49) | 52% (0) | 65% (46) | 76% (60) |
| **Halve the expected gap after each attempt that saved nothing** | 52% (49) | 52% (20) | 65% (45) | 76% (60) |
| Fit a whole number of saves into the last gap (`3476c8f6`) | 71% (59) | 65% (44) | 65% (46) | 76% (60) |

**The fit was taken out again, since it gains only at even gaps.** It suited the benchmark, and real losses are not even. The leader's simulation, with 240 losses at each mean gap, agrees:

| Random gaps, with a mean of | 30 s | 60 s | 120 s |
| --- | --- | --- | --- |
| The fit | 45.5% | 60.6% | 71.2% |
| The halving | 45.8% | 60.4% | 71.2% |

The halving stays, because without it an even gap can keep a job from ever saving. **A share from even gaps depends on where the last commit happens to fall, so measure with uneven ones.**
A cap on the interval, at two thirds of the gap less a commit, also cured gaps of 20 s, but cost large pencils up to six points.

### The pace

A paced save commits 10 to 20 s later, and each failure loses that much more. So saves go at full speed while a failure is expected within 20 minutes, or a member
is stopping. Repairs keep their pace, since the next save usually makes them needless. In the runs below a save committed in 2.5 to 4 s, against 6 to 7.7 paced, or in 7 s if a holder got notice meanwhile.
What that gained by itself was not measured.

### Measured

Four pencils of 96 x 512 x 90 in mixed precision, on two cores, among 12 workers with links of 100 MB/s. Each lost worker was replaced by a new one.
The shares are of saved steps over the four minutes from the third loss, against the same run's first 45 s. Saves were not coded.
There is one run of each, on a machine that other work had overloaded: a step took 0.47 s in the first two columns, and 0.63 s in the last.

| A loss every | 0.5.0 | With the job's own gaps, no pacing, and [quicker noticing](silent-losses.md) | And the fit, which is gone |
| --- | --- | --- | --- |
| 60 s, with notice and silent in turn | 39% | 65% | 72% |
| 60 s, silent | 16% | 53% | 69% |
| 20 s, silent, for two minutes | None, and the save became unreadable | 18% | 15% |

At 20 s only every other attempt saves. On 192 separate machines, with the fit and gaps of 48 to 75 s, a job kept 58%.

### Not built

- **A move in under a second.** It stops the job for 1.3 s, of which 1.0 is 88 MB on the link. Only fewer bytes would shorten it.
- **Spares sized by their gain and by the rate of losses, with known speeds.** The gain can be measured only on separate machines.
- **An earlier first save, to forestall repairs.** Those of the old save begin 22 s after a silent loss, often just before the next save replaces it.

## The last hour in `status`

The leader counts each second of a job that has workers or has lost them. From the last new row before a failure to the first after it is a *loss*, which thus
includes the steps done again and any saves among them. *Saves* are rank 0's timings. *Computing* is the new steps times the median machine's busy time, and
*waiting* is the rest. The count is stored with each save, so a new leader lacks the minutes since the last.

## The first save after a failure

It used to come after 10 s, whatever it cost. That rule went, with its test. The first failure now makes the job expect another within 40 s, so the first save follows from its cost like any other.
By the formula that is about 32 s for an untimed job with pencils of 25 million points, and less once a save has been timed. Each further failure without a save halves the expected gap. No job with such pencils has been run under losses.
