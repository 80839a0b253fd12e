# What a save costs the stepping

## The problem and the method

With 4 million points a machine, a save may stop the stepping for less than a step, must commit within 10 s, and may cost
3% of the time. `benchmarks/saving/saves_on_slow_hosts.py --rows 3 --columns 2` measures all three from outside: six
workers and a spare, each a network namespace with one core and an 800 Mbit/s link. The code there is 4 + 2, so each
owner sends 1.5 times its 168 MB. *Lost* is the time of the steps that a save overlaps, less that of as many quiet ones.

The machine was busy with other work throughout, and one *lost* figure is good to about 1 s. So the options took turns,
save by save, within one run.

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
