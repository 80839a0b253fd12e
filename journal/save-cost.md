# What a save costs the stepping

## The problem and the method

With 4 million points a machine, a save may stop the stepping for less than a step, must commit within 10 s, and may cost
3% of the time. `benchmarks/saving/saves_on_slow_hosts.py --rows 3 --columns 2` measures all three from outside: six
workers and a spare, each a network namespace with one core and an 800 Mbit/s link. The code there is 4 + 2, so each
owner sends 1.5 times its 168 MB. *Lost* is the time of the steps that a save overlaps, less that of as many quiet ones.

The machine was busy with other work throughout, and one *lost* figure is good to about 1 s. So the options took turns,
save by save, within one run.

This first trial reached a wrong conclusion about pacing. [Later sections](#where-the-gap-in-the-rows-came-from) say how that was
found, and what is built.

## Yielding to the step

Commits `a012b16` and `f2485d1` hold these six. Three saves each; steps took 0.33 to 0.64 s.

| Option | Lost, s | Commit, s | Worker's CPU, median s |
| --- | --- | --- | --- |
| Niceness 13 | 2.3, 2.2, 1.8 | 3.8, 5.5, 4.1 | 0.70 |
| The solver's own priority | 2.4, 4.1, 2.1 | 3.6, 22.0, 4.0 | 0.69 |
| `SCHED_IDLE` | 2.5, 0.9, 2.2 | 4.1, 8.1, 6.6 | 0.60 |
| Paced by the kernel over 6 s | 0.9, 9.1, 0.5 | 6.8, 6.2, 7.2 | 0.65 |
| Send buffers of 64 KiB | 1.1, 0.0, 0.9 | 14.1, 19.0, 15.4 | 0.92 |
| Holders write through the page cache, not `O_DIRECT` | 2.6, 2.3, 2.5 | 3.9, 6.4, 4.0 | 0.65 |

I had expected the processor to matter, and it does not here: the loss is about the 2.5 s for which the fragments occupy
the link. Small send buffers do yield, but miss the 10 s. The two slowest figures (22.0 and 9.1) fell in the run's most
disturbed stretch, and I did not find their cause.

From two good samples I concluded that pacing more than halves the loss, and built it with sleeps, so that it can catch
up after a delay (`9620d3a`). Nine saves then lost a median of 2.2 s, no better than before. A second trial, six saves each:

| Option | Lost, median (range), s | Commit, median s |
| --- | --- | --- |
| **Full speed** | 2.4 (1.8 to 2.7) | 4.1 |
| Paced by sleeps | 2.2 (1.8 to 3.0) | 6.5 |
| Paced by the kernel | 1.8 (0.4 to 2.9) | 6.8 |

The likely reason is that the step itself keeps the link busy most of the time, which leaves little idle time to fill.
Pacing gains at most about the noise, delays every commit and repair by 2.5 s, and, since the default interval follows
the commit time, makes a crash lose 60% more work. I took it out. What would lower the loss is fewer bytes; compressing
saves has not been tried.

Niceness stays, for machines on which TCP takes half of the core, and so does `O_DIRECT`, which keeps 200 MB of other
machines' fragments from counting towards the dirty pages at which the kernel throttles the solver. Neither reason could
be shown on this machine, with its cheap links and 128 GB.

## The stall

The solver copies its arrays through a 256 KiB buffer into the page cache. Writing 160 MiB so, in milliseconds of
processor time, over seven runs in a virtual machine:

| Writes | New file, median (worst) | Over a cached file, median (worst) |
| --- | --- | --- |
| 256 KiB, after the 4 KiB header | 60 (71) | 34 (45) |
| 256 KiB, aligned | 40 (54) | 28 (33) |
| 256 KiB, aligned, without `fallocate` | 53 (230) | 29 (32) |
| 2 MiB, aligned | 114 (533) | 27 (34) |

Larger writes were meant to be faster. The slow runs are probably memory that the guest had given back to its host, and
that a small machine would meet at most saves; 0.5 s is more than a step. Overwriting never showed them. So a dead
save's shard is kept as a spare, and the next save overwrites it. This needs no more disk than the two generations that
exist during a save anyway. A job's first two saves have no spare. Aligning the writes would gain another 6 ms, and was
left alone.

Through the cluster, from the first solver starting to the last one finishing, the stall is 0.07 to 0.22 s over 48 saves.
One further save took 2.8 s, while the machine was so overloaded that quiet steps took 5.3 s.

## Niceness was taken out again

On 48 real one-core machines, a save of 4 million points each took 12.5 s, and one on 16 machines took 15.3 s, where 3 to
4 s is usual. The slowest machine is busy stepping all the time, so the likely cause is that its niced threads starved.
The step waits for that machine's share of the save either way, so saves now run at the solver's priority.

## Where the gap in the rows came from

At equal priority, rows still paused for 5.2 s at a save on real machines, and 21 s with 25 million points each. I had been
measuring the time lost in all, which pacing does not change, and never the longest step, which it does. The benchmark now
reports that, and gives each host a process that burns 5 ns for each byte, as the real machines' tunnel does. The released
build then showed the fault: gaps of 2.5 to 3.7 s against a step of 0.45 s, with a copy of only 0.1 to 0.2 s. There were two
causes.

- **The fragments.** Ten links at full speed fill the queue in front of the one wire, and take the core. Each of a step's
  exchanges waits its turn behind them, so one step lasts about as long as the whole transfer. `nice` could not help, since
  neither the queue nor the tunnel is the worker's thread.
- **A row sent early.** A step's row normally comes out during the next step. A save settles it at once, and it was sent at
  once, so the next gap was two steps long. A log of the steps as the worker sees them showed this: 0.74 s there, and 1.3 s
  at the client. The row now keeps its turn.

Ten workers and a spare (8 + 2), six saves each, on a loaded machine. The first two alternated:

| | Longest gap, s | Step, s | Commit, s | Lost, s |
| --- | --- | --- | --- | --- |
| Full speed (`51e5b46`) | 2.5 to 3.7 | 0.37 to 0.56 | 3.1 to 3.5 | 1.9 to 3.0 |
| At least 32 MB/s (`863bff8`) | 0.60 to 0.99 | 0.35 to 0.43 | 6.8 to 7.1 | 1.5 to 2.6 |
| **Within 8.5 s** (`1477cdb`) | 0.58 to 1.01 | 0.35 to 0.49 | 8.7 to 9.0 | 1.3 to 2.6 |

Here the two paces cannot be told apart. The choice came from 24 real machines at 32 MB/s (`61431bc`, which still sent the
row early). Saves committed in 6.6 to 6.7 s, all three, but steps went from about 0.7 s to between 1.1 and 1.6 s: the save
took half of the slowest machine's core. So the time is now as long as the promise of 10 s allows. It is a time and not a
rate, so that a slow machine, which is given a smaller block, also sends more slowly.

Frames of 128 and 512 KiB cost the worker the same within the noise (0.73 to 0.91 s a save, against 0.61 to 0.84 s). They
are 256 KiB. Pacing itself costs the worker about 0.2 s more than full speed does.

A longer commit lengthens the default interval, from about 150 s to 290 s. I left it so. With a save costing 3 s, the
interval that loses least is over 290 s unless a job is rolled back more often than every four hours (Young's formula).

## 25 million points

No such save had been seen to commit, and I looked for a fault in time-outs, memory or disk room. There was none. The first
save begins 60 s after the first step, and the run had ended at 85 s; in namespaces the released build needs 21 to 29 s. On
16 real machines with 4 GiB and 8 GiB of disk, two such saves in a row then committed, in 40 and 44 s (`61431bc`).

Steps of 2.5 s took up to 8.4 s during the first, and up to 5.6 s during the second, apart from the one with the copy. That
is worse than at 4 million points, and I do not know why. The guest's disk accepts 3 GB/s, so the host must be caching
those 2.3 GB, perhaps at the machine's expense.

## A file made ready

A page that the virtual machine has never touched, or has given back, is slow. Reading 160 MiB of such pages into the cache
took 0.44 to 0.65 s on three real machines, and writing over them afterwards 0.02 to 0.04 s. A job's first two saves had
no dead file to overwrite, so the worker now reserves one and reads it into the cache, a part each second for 24 s. That
needs no work of the disk.

On the real machines the copy then took 0.03 to 0.13 s at 4 million points, and 0.28 to 0.57 s at 25 million. The second
large save came 8 s after the first had committed, before its file was ready, and took 2.3 to 4.7 s. At 4 million points
the gain is less sure: the same probe wrote a new file in 0.05 s, presumably into pages that had just been freed.

## Repairs got in the way of a swap

Replacing a drained worker stopped the rows for 12.9 to 13.9 s on six workers. The log showed every owner repairing the old
save, which was about to be dead, on top of the last save and of the restore. Repairs now wait for both, and the same swap
took 8.1 s (`7f641de`, one run); on ten workers it went from 11.6 s to 6.1 and 6.7 s. The wait is bounded, at half of what
a holder will wait, so that a job which saves all the time cannot stop its snapshots from being repaired.

What remains is two crossings of the link: 2.9 s for the save and 2.0 s for the newcomer's block. A survivor's own start is
mostly 0.5 s of page faults, which the second crossing hides. Starting the new attempt before the save has committed would hide the first,
but a job would then run from a state that is not a save. I did not build that.

## Fewer bytes: counted, not built

In a profile of a host during a save, the tunnel took 33% of the core (halos included) and the worker 11%, its kernel time
included. So bytes matter most, and at least the whole state must leave the machine.

| Option | Bytes saved | Why not |
| --- | --- | --- |
| 16 + 2 fragments | 10% | 36 peers for storage; with the 70 of a 20 x 50 layout that passes 100 |
| Lossless coding of the data fragments on the wire, at the 52 to 54 bits of [halos.md](halos.md) | 13 to 15% | About 0.17 s a save before the coding's own cost, or 0.06% of a job's time |
| One velocity from continuity, with its round-off | About 17% | A new format, in which a box can no longer be read alone |
| No fragments on the slowest machines | Up to half of theirs | The others' disks fill unevenly, and the leader already replaces such machines |

## The paced save on three slow hosts

| With 4.4 million points a worker | Median | Range |
| --- | --- | --- |
| A step | 0.33 s | 0.33 to 0.36 s |
| The stepping stops for | 0.11 s | 0.09 to 0.13 s |
| The step with the copy, in steps | 2.1 | 2.0 to 2.1 |
| A usual step while the fragments are sent, in steps | 1.35 | 1.25 to 1.4 |
| From the start of a save to its commit | 17 s | 13 to 18 s |
| Stepping time lost to a save, all told | 4.8 s | 3.9 to 5.4 s |

These are three saves under `benchmarks/saving/saves_on_slow_hosts.py --in-x 1 --in-z 3 --spares 8 --tunnel-ns 22
--saves 3 --every-steps 150`. It runs three workers, and eight more that only hold fragments, as network namespaces of one
busy AMD EPYC machine. Each of the three has one core and an 800 Mbit/s link, and burns that core for each byte as a tunnel
does, at a rate like that of the slowest of a thousand machines. A save that slows the steps by under 45% commits within
10 s.

## The pace in 0.4.0

Stepping stops only while each solver copies its pencil into the page cache. To make that quick, it writes over a file
that already exists: that of an earlier save, or one that the worker has made ready.

The fragments share the network with the steps. So those of a shard over 8 MiB are sent at a measured pace, and a step
never waits behind many of them.

| While | The pace is |
| --- | --- |
| The job is stepping | Such that a shard takes the time of 32 steps, but at most 7.5 s, and 1 s more for each 20 MB beyond 330 MB. It is never under 20 MB/s |
| Its steps take over 1.45 times as long as before the save | Up to three times slower, until they no longer do. The next save starts at this one's mean pace |
| The fragments are behind time, after a delay | Up to 1.5 times faster |
| The job waits for this save so that it can make a required one, is stopping, has ended, or has taken no step for four steps' time and a second | Whatever the link allows |
