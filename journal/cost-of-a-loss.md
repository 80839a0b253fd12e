# What a lost machine costs

## The problem

[On 192 machines](losses-on-separate-machines.md), a job that lost one each minute kept 58% of its rate. On 462 crowded ones, with twice the points on each, it kept about 30%.
I read every worker's log of the first run, and the leader's of the second. None of the changes below had been on separate machines when this was written.

## Where a minute went

These are seconds for each silent loss on the 192, with pencils of 4.4 million points. The stops are means of seven losses. The last two rows are calculated from
saves that began 17 s apart, committed in 3.8 s and lost 2.9 s.

| | Seconds | Floor | What the floor is |
| --- | --- | --- | --- |
| Noticing | 5.5 | 5 | A freeze of 5 s must lose no step |
| Choosing workers, and telling them | 0.4 | 0.1 | Two commits |
| The slowest rank's set-up and reading | 2.0 | 0.2 | Decoding a shard at a third of the median's speed |
| The first step, beyond a usual one | 0.3 | 0 | |
| Saves that committed | 7 | 4.5 | 115 MB through a median machine's tunnel, every 11 s |
| Steps done again, with any save among them | 11 | 7 | Half of that interval, and a commit |

That is 26 s of 60, and the floor is 17. So the largest parts both follow from a save's cost, which is its time on the slowest machine: the median one was done in 1.45 s,
nine in ten in 1.9, and the last in 2.8 to 5.3. At full speed the steps all but stand still until then. The longest took 1.6 to 4.7 s.

## No fragments on slow machines

A machine receives as many bytes as it sends, and the slowest were much the same from save to save: one was among the last four in 17 saves in a row.
I replayed two traces of busy time. A machine's save took its slowness over the next seven steps, times 0.55 for its own shard and 0.45 for an even share of fragments.
The slowest were chosen by the leader's estimate of 15 to 25 steps before. This is the last machine's time, over the median's.

| The share that holds no fragments | None | 5% | 10% | 15% | 25% | 50% |
| --- | --- | --- | --- | --- | --- | --- |
| 200 machines | 2.24 | 1.80 | 1.63 | 1.61 | 1.64 | 1.91 |
| 462 crowded machines | 6.2 | 4.0 | 4.0 | 4.0 | 4.1 | 4.6 |

So machines that are 1.15 times too slow hold none, up to a sixth of all. A shard keeps its even places if the others would protect it less or need a larger code, and all do if room is short.

Places now change at most commits, and that uncovered two faults.

- **A committed save was sent again.** Workers heard of the new places before the commit was stored. The logs had one such case, where a notice had changed them: shards were sent for 3.5 s more, during a takeover.
- **A new holder's path was woken up to 40 s late,** since the holders were called in turn.

## The restart

I had meant to keep a survivor's arrays and tables. But its median set-up was 0.15 s, and the 2.3 to 2.9 s were always *a process's second*. At the first loss that was everyone's, with a median of 0.93 s.
The sweep's pools of sheets reserve 325 MB and touch 8, and the reserve of pages zeroed them whole. So **one restart doubled a solver's memory,** from 305 to 626 MB, and so did a spare's rehearsal.
Fresh pages cost about 3 ms a MB on those machines. The pools now stay out of the reserve, and the solver has 300 MB afterwards.

Six readers also shared a shard that lay on their own disk, with new buffers for each array. With one for each core, and that fix, a later restart has 7,000 page faults in place of 22,000.

The slowest readings, of 1.1 to 2.2 s on the 192 and up to 6 s on the 462, were of shards that nobody had fetched ahead.

| Cause | Now |
| --- | --- |
| A restart also leaves slow members, and parts ranks that share a machine | Their shards are fetched too, once a member has given both signs |
| With several newcomers, ranks went to them in order. Two of seven fetched copies were never used | A newcomer gets the rank that it has fetched |
| Only members with a watcher were fetched, so few of a rack | Those with overdue heartbeats are too |
| The fetch waited for an overdue heartbeat, which among 1,000 workers takes up to 4.5 s | Missed pulses are enough |
| Spares in a planned takeover did not count | They do |
| A fetch that had not ended was begun again, as for any pencil of 25 million points | The solver sets up, and waits for it |

Two pencils of 25 million points, among 24 workers with links of 100 MB/s on one overloaded machine, lost a member twice. There is one run of each build.

| Seconds | Stepping stopped | The spare's reading | A survivor's set-up |
| --- | --- | --- | --- |
| Before | 10.8; 14.4 | 2.9; 5.5 | 0.8; 1.0 |
| After | 8.4; 14.4 | 0.6; 5.2 | 0.4; 0.65 |

The second loss came 22 s after the first, just as the repairs of that began, and shared three cores with two rebuilds of 243 MB. **A repair still rebuilds the lost shard elsewhere, though the spare has it whole.**
It should adopt that copy.

## Notices

- **A save in flight began again** wherever the leaver held a fragment, and at the gentle pace unless it was a member. Now only that one fragment is called off, and any leaver with the job's data hurries its saves.
- **The save after the takeover is gone,** where the last one keeps full protection without every leaver. It held up the steps for 3 s on the 192 and 5 to 15 on the 462, and the worker's copies had been rescued before it committed.

With a member's notice 1 s into a paced save, on 27 workers with links of 50 MB/s, that save took 2.9 s in place of 3.6, in one run each. On exactly 24, a holder's notice still
had the shards sent again, and the save took 5.7 s in place of 6.2. I suspect that it changed the code, since the cluster was small until the replacement came.

## The model

It has random losses, the best interval for each design, and no repairs. It gives 4 points more than the 192 showed. The larger pencil is the smaller times 5.7, and was not measured on separate machines.

| | 4.4 million, silent | Half with notice | Every 20 s | 25 million, silent | Half with notice |
| --- | --- | --- | --- | --- | --- |
| Before | 62% | 72% | 35% | 30% | 38% |
| The restart alone, at 1.3 s for 2.6 | 64% | 73% | 38% | | |
| The slow holders alone, at 0.7 of the cost | 67% | 76% | 40% | | |
| Both | 68% | 77% | 42% | 40% | 49% |
| The floors | 75% | 82% | 52% | 54% | 65% |
| Both, and only the lost pencil computed again, three times as fast | 76% | | | 52% | |

## Not built

| Option | Why not |
| --- | --- |
| **Logs of messages,** the last row above | It is the only large gain left, and passes a tenth in the model. I had no time for it. A successor that follows a rank's messages now exists, and lacks the senders' logs |
| Setting up and reading during the silence | The survivors must keep their state for 5 s, so it needs twice their memory. It would gain about 1 s, or 5 with 25 million points |
| Setting up as soon as the attempt ends | No more memory, and it would hide 0.4 to 2 s. A run would have to be built before its mesh is joined |
| A shorter pause for the coding | It is 0.05 s of a save's 1.45 |
| Less work in the worker | About 0.3 s: ciphers 0.08, copying 0.06, decoding 0.035, parity 0.02. A fifth of that would gain half a point |
| 27 + 5 fragments | 11% fewer bytes, for under a point, and a weaker code |
| A gentle pace under frequent losses | The slowest machines idle for a quarter of the time, so each second of delay hides 0.25 s in each of three saves, and costs 1 s at the loss |
| Putting off repairs for the next save | They take about 0.25 s on each of 20 machines, are paced, and give way to saves. At gaps of 20 s the next save often never comes |
| Committing a save in flight during the silence | With the slow holders relieved it gains about 0.8 s a loss, or 4 with 25 million points. Its rows are released only two steps later |
| Guarding the first loss after a calm | It loses half of an interval of up to 200 saves' costs, which is what keeps saves under 2%. The second is already expected within 40 s |
