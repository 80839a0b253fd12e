# Recomputing steps that users have seen

## The problem

0.1.0 promised that a row never changes, and kept that promise by not showing recomputed rows again. After a change of
layout or build it forced the logged dt on the recomputed flow, and compared nothing. That is sound for a hundred steps.
Over thousands, round-off grows into another flow, for which the logged dt can be too long.

I reproduced it on 40 x 96 x 40 cells in a box of 3.2 x 2 x 1.6, with four workers and no spare, by killing one after
3,000 unsaved steps. One run each, on a loaded machine:

| | Turbulent energy in the two rows before the join, and the two after | Attempts, as (from step, machines) |
| --- | --- | --- |
| 0.1.0 | 0.006277, 0.006262, **0.006748**, 0.006726 | (0, 4), (0, 3) |
| Now | 0.009556, 0.009570, 0.009585, 0.009599 | (0, 4), (0, 3), (3054, 3) |

The two builds take different steps, so their flows differ. 0.1.0 jumped by 8% without a word; it did not blow up this time.

The fault suite had not seen this, because its jobs take 500 steps and save every 10 to 30.

## Options

| Option | Why, or why not |
| --- | --- |
| Save so often that the flow cannot diverge | The horizon is a few hundred steps, which is a minute of a large job. Saves would cost over 3%, and a user's own interval would still break it |
| Withdraw the rows after the save | Simple, and every result is then of one flow. But `step` would go backwards, which clients are promised that it never does |
| Make the arithmetic independent of the layout | It would need exact sums and one pressure solve for every cut, and does nothing for a new build |
| **Keep the layout, with several ranks on a machine** | Exact. The catching up runs at half speed, and needs twice the memory on one machine for each one lost |
| **Another layout, with each row held to the log** | Needs no memory, and passes when the save is recent. It is the second resort |
| **Pause, and let the user choose a break** | The last resort |

## Several ranks on a machine

Each rank stays a process of its own, so the solver does not know that it shares. The difficulty was the port, as a worker
has one for its mesh and sites open only that one.

- Two processes that accept on the same socket, each hanging up on the other's calls, would need no new code, since
  callers redial. But nothing stops the same process from winning every time. I did not build it.
- A port for each guest needs a round trip before the attempt can be described, and a hole in the firewall.
- What is built: the first rank accepts every call and does the handshake, which names the rank wanted. It passes the
  socket to a guest over a socket pair. It is 50 lines, and costs a step nothing.

The rule is enforced in one place, after the queue has chosen the crew that it would like. That covers shrinking, growing,
resizing, draining and upgrading alike. The first version offered the catching-up crew every free machine, including one
that the queue had left out for flapping. The simulated flapping test then made 51 attempts and no save, against a limit
of 5.

## Forcing the logged dt was dropped altogether

With the same layout and build, the solver chooses the same dt by itself. With another, its own dt is within round-off of
the logged one exactly as long as the flow is, so dt is simply one more column to compare. The tolerance of 1e-8 is not
measured against anything. It is a hundred times that between layouts, and since differences grow exponentially a looser
one would buy few steps.

A trial must not replace the old save before its last row has agreed, or the machines' return would no longer cure
anything. I first only held the commit back. Reading it again, I found that a required save then waits for ever behind an
optional one that cannot commit. So a trial now makes no optional save.

I also first remembered only *that* a trial had failed. But workers of a new build come back one by one, and a trial on
three machines can fail where one on all four repeats the rows exactly. So only the layout and build that failed last are
refused.

## A new realisation

The rows that were shown stay, so the new flow has to join them in step and time.

| Option | Trouble |
| --- | --- |
| Take as many steps as were shown | A new build has another dt, so the time jumps at the join, perhaps backwards |
| Give the saved field the last row's step and time at once | The flow is younger than its label. A job with no save would have its transition averaged in, and an oscillating wall would jump in phase |
| **Step unseen to the last row's time, then take its step and time** | The label is out by under half a step |

The statistics, planes and probes have a gap there, and are of one flow throughout. Only the rows between the save and
the break are of the lost one.

## Upgrades

A worker that gets SIGTERM now stays until its job has saved and stopped. The first test of that failed: the signal had
gone to the process group, as a terminal's or a batch system's does, and had killed the solver. Solvers now ignore it.

The worker first left at once if it had no leader, on the thought that nobody could then commit a save. But a
coordinator often shares a machine with a worker, so they get the signal together, and the leader's link closes within a
millisecond. With the leader and both workers signalled, ce61c37 had saved none of the 219 steps shown. The worker now asks whether a
leader *could* come: it stays while a majority of coordinators answers, and for 15 s more, which covers their restart.
Always staying the 80 s would be simpler, but would hold up every shutdown of a whole cluster.

## Pausing

`pause` stopped at the next step, even in a catch-up, and at once between attempts. It then reported success: in the test, with
2,661 steps shown and 150 saved. Since the manual offers `pause` as the way to make an upgrade safe, those steps were lost to it.

Letting the catch-up finish was one condition less. But for the first 10 s after a loss there is no attempt to finish,
and an attempt can fail after the `pause`. So a paused job with unsaved steps stays `recovering`, and the queue gives it an attempt that
only catches up. That needs no new record: "not active, yet running or recovering" could not occur between attempts before.

A pause must also end. It gives up when the job would have to queue, at the third failure since the last save, or when the save
itself fails. The command then exits with 1, and a second `pause` tries again. The command also used to exit with 0 after a minute,
saved or not. A catch-up can take as long as the interval between saves, so it now waits.

## The checks

The simulation's rows used to be a hash, which no other layout could have matched. They are now a value with a spread of
1e-12 in half of the schedules and 0.1 in the others, and every row of every finished job is checked against one flow.
Before, jobs with more than one lineage were not checked at all.

On real processes, comparing a field with its own row is not enough. 0.1.0 passes that once it has gone beyond the rows
shown, as both are then of the new flow. So the suite also compares a new layout's first row with an undisturbed run.

## Trials in 0.4.0

A new build is tried with the old layout first, and then, unless saves were lost, with the one that the job wants. The job tries
again whenever yet another layout or build is at hand. If snapshots, planes or probes must be saved on the way, the steps are
computed twice: first to compare them, and then to save those.
