# Replacing a machine without starting again

The rule and the takeover described here have since been replaced; see [placing.md](placing.md).

## The problem

In 0.1.0 every change of machine was a *move*: a save at full speed, its commit, the end of every solver, and a new
attempt. Rows stopped for 8 s on 16 machines and 22 s on 960. A crash took 18 s there, much of it in a thousand processes
opening their connections at once. Moves were so dear that the leader fitted uneven cuts to make each one count
([slow-machines.md](slow-machines.md)). Those cuts lost 22% to even ones on real machines, and changed the bits of three
healthy jobs out of three. They went in "Remove cutting by speed, and refuse a worker whose name is in use".

With equal blocks any machine can have any rank. What remains is to move one rank's 176 MB, which takes 1.8 s at 100 MB/s.

## The options

Only the last was built. The others were priced from the figures of 0.1.0.

| Option | Why not |
| --- | --- |
| Save in the background, then go back to that save | The 8 s of steps taken during the save are lost, so rows stop for longer than in a move |
| A new attempt that begins from unprotected shards | The leader gathers 960 reports, commits twice and sends 960 assignments before the spare can fetch a byte. Planes and probes of the old attempt would have no save to go into |
| The spare shadows the rank, replaying its messages until it has caught up | Rows never stop, but the slow machine must also pass on all that it receives, and it is the bottleneck. More time is lost in all |
| A takeover inside the attempt, at a save | Chosen |

The spare sets up and connects while the job steps. The leader's only part in the pause is to have ordered it beforehand.
Every rank writes an ordinary required save, so records, snapshots and the schedule of saves need no special case. The
spare pulls the state from the old solver's memory, and writes that rank's shard itself.

Three things made it small.

- **Epochs on kept connections.** Each end announces its mesh's number in band, and holds its messages until the two agree.
  So no message has to be buffered for a mesh that does not exist yet. A connection that closes before they agree is only
  dialled again, which covers a peer that is being replaced.
- **Rebuilding, where I had meant to keep the simulation.** After a broken step its halo histories and reductions are in an
  unknown state. But survivors have 2 s with nothing to do while the spare fetches, and rebuilding and restoring 4.4 million
  points took them 0.23 s. So one path serves takeovers and crashes. The eigenvectors are remembered by the process. I had
  also planned to keep the arrays' pages, and dropped that for the same reason.
- **Telling the worker of the shards late.** Otherwise every survivor would send its fragments at full speed, some of them to
  the spare, while the handover needs the link.

## What it gained

Three one-core workers with 176 MB each, in network namespaces with links of 800 Mbit/s, on a heavily loaded host. Single
runs of `benchmarks/leader/slow_machines.py`. A step took about 0.14 s in 0.1.0, and 0.28 s in the new build at that commit.

| | 0.1.0 | Takeovers and kept solvers | And the first row without its lag | And not waiting for a silent owner |
| --- | --- | --- | --- | --- |
| Rows stop, for a drain | 7.9 s | 3.6 s | 2.9 s | |
| Rows stop, for a slow machine | 7.1 s | 3.2 to 3.3 s | 2.4 s | |
| From a crash to stepping | 0.8 s | 1.2 s | 1.1 s | |
| From a silent loss to stepping | 13.7 s | 13.6 s | | 11.2 s, and 10.3 s with both |

The handover itself took 1.9 to 2.0 s in every run. A crash shows no gain here, since three processes start and connect in no
time; the gain is meant for a thousand, and I could not measure that. The leader's own part is small: ending an attempt on 960
simulated workers and encoding the next one's assignments took 0.2 s.

In a silent loss the solvers give up after 9 s, before the leader counts the machine as down. The spare therefore asked the
dead owner for its shard first, and waited 2 s. Skipping the leader's second of hearing, when the accused is silent too, gave
the other second.

Where a byte costs the sender 7 ns of its core, a machine at a third of its speed needs 3.7 s to send its state. No pause for
such a machine can be under 3 s without coding the state, or the shadowing above.

## When to take over

The first rule named a machine at 2.25 times the median's time for 8 s. Two measurements changed it.

**A machine at a third of its speed measures only 2.0 to 2.4.** The others wait for it, and whatever else their cores do
meanwhile counts as busy: their median rose from 0.21 to 0.28 s. It was named after 26 to 28 s or not at all, and with no spare
the job stayed at 0.44 of its speed. The bar is now 2.1, against the median as it was before. It is then named after 15 to 18 s
on the loaded host. The job shrank after 60 s, to 0.75 of its speed, and was whole again 20 s after the fault ended. An idle
machine times a fixed task to show that it has recovered; without that, the mark lasted an hour.

**Most of the loss is to machines that are not faulty.** On 96 real machines the median was busy for 0.30 s of a step of 0.51 to
0.63 s, because two or three were 1.5 to 2 times slower for a minute or more. So spares also relieve whichever machines set the
pace, if a replay of the last 16 s says that it pays. In a simulation where one machine in 35 is in such a spell, and a takeover
stops the job for 3 s, these are the steps in 15 minutes over those with no spares:

| Spells of | 15 s | 90 s | 600 s |
| --- | --- | --- | --- |
| 96 machines and 4 spares | 0.98 | 1.21 | 1.24 |
| 960 and 39, before the last change of the bar | 0.98 | 1.00 | 1.08 |

At 960 a new spell begins every few seconds, so the slowest machine is slow whatever is done. The simulation charges nothing
for a save's traffic, so it flatters takeovers a little.

| Wrong guess | What happened |
| --- | --- |
| An evicted machine's slowness should be half forgotten in 5 minutes | With two spares, both were soon disqualified, and a quarter of the simulated spells went unrelieved. It is now a minute |
| A machine that is mildly slow for 45 s can simply be replaced | With six such machines and two spares, it spent both for no gain. Mild slowness now goes through the replay |
| Takeovers can be entries of `history` | Programs read each entry as an attempt that began at a committed save. They have their own list |
| A slow link can be tried again after waits that double | A link that stayed slow changed the layout seven times in 17 minutes. The waits now grow fourfold |

## On 96 real machines

The first rule did not pay there. Four takeovers in three short jobs stopped the rows for 5.0 to 7.3 s, since a machine that was
1.9 times slow sent its state at 35 MB/s. With the save that followed, each cost about 10 s, where the rule had reckoned on 5.
Three were decided within the job's first 35 steps, and the two that were followed up gained nothing. The spare also sent its own
fragments unpaced, because it had not yet told its worker how long a step takes.

That last fault is mended. The cost now grows with the slowness of the machine that leaves, and counts a whole save. Samples leave
out the first 12 s after a start or a takeover. With a pause of 5 s, the simulation of 96 machines gives this, from one seed:

| Evidence | Spells of 15 s | 90 s | 600 s |
| --- | --- | --- | --- |
| 16 s | 0.95 | 1.14 | 1.23 |
| 20 s | 0.96 | 1.05 | 1.22 |
| 28 s | 0.97 | 1.06 | 1.22 |

I chose 28 s, because it makes the fewest takeovers, and the real ones cost more than simulated ones do. The test's bar for spells
of 90 s went from 1.1 to 1.03 with the longer pause. None of this has yet been tried on real machines.

## Checks

`Schedules.KeepThePromisesThroughTakeovers` drains members again and again under the usual faults. On real processes, 52
rounds of drains within 70 s, most with the old worker, a spare, a member or the leader killed or frozen within 0.12 s, gave 50
takeovers and 18 attempts. The rows, field, statistics and probes had the bits of an undisturbed job.

## The mesh during a takeover

In a takeover the mesh stays. The solvers finish all messages in flight, and then point
their connections at the new solver, which has set itself up as they did and so uses the same tags. Restoring needs
every rank, so they take part, with their own arrays as the source. The old and the new solver have the same rank, so
they address each other by an extra one that the layout does not use. The new one asks for about 1 MB at a time, eight
requests ahead, and copies each answer straight into its arrays.
