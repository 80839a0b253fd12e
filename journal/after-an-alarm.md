# What follows wrong bits

## The problem

Release 0.3.0 trusted every bit. A model flipped single bits in a solver's memory, and found three ends.

| Flip | End in 0.3.0 |
| --- | --- |
| Most bits | `finished`, with another field |
| An exponent's top bit | `failed` for good beside a sound save, with the user's grid blamed |
| A low bit, and later any crash | Paused for good, since the sound replay departed from the wrong rows. No machine was named |

Checks in the solver find the first. This entry is about what the leader does with an alarm, a blow-up or a departure.
Published studies of large fleets say that the usual cause is one machine that errs again and again, so finding the
machine matters as much as saving the job.

## The rule

A step is a pure function of the save, so the job already has a judge: go back, and see whether the same thing happens.
Each attempt that ends with wrong numbers leaves a *finding*: its kind, its step, a checksum of the evidence, a checksum
of the *recipe* (layout, build, lineage, settings and breaks), and the suspect. A later attempt either makes a finding
that is alike, or gets past that step. One mechanism serves all four kinds. The findings are stored with the job, so a new
leader neither repeats a trial nor forgets a strike.

## The options

These were reasoned about, and only the chosen ones were built, except where a number is given.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How a false alarm is passed | It repeats, and a third attempt is excused: two returns to the save | The assignment could carry the expected alarm, so that the second attempt steps over it. That saves one return, but the solver must then report an alarm that it did not stop for, or the leader strikes a sound machine. False alarms should be rare |
| How much is excused | 50 steps, and four times as many each time, until the flow has been quiet for 100 times as long | One step: an alarm at each of 4,000 steps would take 8,000 attempts. With growth it takes 9 in the simulation. The whole job: one burst would end the check for weeks |
| When the strike is given | At once for a checksum. Otherwise when a replay has got past the step | Always after the replay: a job that is cancelled meanwhile would leave a proven fault unrecorded |
| With no spare | The suspect trades pencils with another member. If no suspect is known, all move one place | The same pencils: a core that errs the same way each time would repeat its error, and outvote the truth |
| A lone machine that errs twice | Drained all the same. The job pauses and names it; `run` exits, and running again clears it | Going on: the checks see memory and not arithmetic, so a machine that is known to err may be giving wrong answers unseen |
| A bug in a checksum | The third alike finding, on more than one machine, withdraws the strikes and fails the job | Without this, one such job would drain a cluster, two strikes at a time |
| Who showed a wrong row | The crew of the attempt that first showed it, or the suspect of that attempt's own finding. A strike only if that is one machine | A digest of each rank's messages for each step would name the rank. It needs a store of ranks times steps |
| The word | The fading count of crashes was called strikes too, and is now `demerits` | |

## What the tests found

- An administrator cleared a machine, and it got a strike at once: a third alarm was still open, and the next replay
  passed it. Clearing now forgives open findings.
- On real processes, a worker that had given its pencil away 400 steps and two saves earlier was still a suspect, so
  nobody got the strike. Only takeovers since the last save count now.
- Reading the diff found two more, which then failed in tests. An alarm about the restored state itself counted as passed
  as soon as the next attempt began, so it struck one sound machine after another. And a worker held an alarm back behind
  more than 2,000 rows, which the leader would not take beside an alarm, so both waited.
- A wrong guess: that a flipped exponent always gives a row that is not finite. Before the solver had checks, flips in its
  tables gave three finite, wrong rows and then a blow-up. The replays agreed with each other, and the job went on with a
  marked break. So the kinds do chain, which is why they share one list.
- A model that tested this found that [a machine could second itself](bugs/machine-outvotes-sound-rows-by-itself.md). The
  test of that had stopped one attempt too soon.

The simulation ran 6,000 schedules of errors, false alarms, crashes, pauses and changes of leader. Each ended with an
undisturbed job's rows, and no sound machine had a strike.

## What it does not do

- Two errors that each blow the flow up at the very same step pass for the flow's own blow-up. The simulation, with three
  errors in 150 steps, met that in 8 of its first 2,900 schedules, and now keeps such errors a step apart. A row that is not
  finite has no bits left to compare.
- Two sets of machines outvote one. If both differ from the first in a way that the fingerprint misses, the job breaks
  although the first could have repeated its rows. Seating the first again would settle it, but needs its list of members
  stored with each showing, and fails just when a faulty machine has died.
- An error that no check sees, and that no replay happens to cover, is saved.
- If the *save* is what went wrong, the replays agree and the shown rows were right. The break is marked, but the job goes
  on from the wrong side, and the crew that wrote the save is named.
