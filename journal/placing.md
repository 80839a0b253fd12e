# One rule for placing ranks, and a move without a save

This replaces the rules in [takeovers.md](takeovers.md), [slow-machines.md](slow-machines.md) and
[upright-at-scale.md](upright-at-scale.md).

## The problem

A default job on 400 machines with 16 spares twice replaced 16 machines in ten minutes. Rows stopped for 15 and 13 s, the busiest machine
got no faster, and the second swap put back all that the first had removed. In between, a machine at 1.9 times the median's time stayed for five
minutes, behind a cool-down. In simulation, 16 workers with two at a fifth of their speed made 12,435 steps an hour with no spare and 2,880 with
one: replacing needed a spare for each, and shrinking needed there to be none. There were two detectors, four cool-downs and 43 constants.

Five minutes of those 400 machines' busy times are the evidence for what follows. Machines differ lastingly by 14%, and each wanders by 12.5% about its own mean.
That wander is correlated by 0.57 after 2 s, 0.26 after 16 s, and not at all after a minute. The busiest machine of a moment needs 1.98 times the median's time,
though only two machines average over 1.5.

| Slowest machines left out, by the first half | 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Gain in that half | 7.4% | 9.8% | 11.9% | 13.8% |
| Gain in the second half | 4.9% | 8.2% | 9.5% | 11.3% |

## The rule

It is the rule for renting or buying: move once staying has cost as much as moving would. The last three minutes are replayed with each choice, and the
time that it would have saved is set against its pause, plus 6 s so that one freeze proves nothing. One inequality then gives 14 s for a machine at a third
of its speed and three minutes for a gain of 5%, where there had been a detector for each.

| Option | Why not |
| --- | --- |
| Compare the largest estimates, before and after | The busiest machine of a moment is mostly one that is having a bad few seconds, so this promises gains that no move gives. Priced on paper only |
| A soft maximum of the estimates, fitted to the wander | It needs the shape of the noise. On paper it promised 20% among machines that flip between two speeds, where nothing can be gained |
| A bucket of seconds that must not be empty | A cool-down by another name: after a small move, a very slow machine waits 200 s. Not built |
| Charge a move tenfold if its gain does not show | A gain of 7% cannot be seen in a few seconds of 5% noise, so sound moves would block urgent ones. Not built |
| **A debt that raises the price** | Chosen. It is one stored date. A very slow machine pays its way past it within a minute |

### What the replay of real machines caught

The leader ran against its usual models, with 384 ranks whose speeds followed the trace, forwards and backwards for 1,184 s, and pauses of 3 s. Repeating a trace flatters
lasting differences. The spares are the trace's last machines; in the second column of each pair they happen to include its slowest.

The first version did just what the old rule had done on real machines: it swapped fifteen machines every 200 s, and put back those that it had removed.
I had taken a newcomer's time to be its estimate. But fifteen machines at 1.3 wander up to 1.6, as those that they replace did.

| With 16 spares | Steps | Takeovers (ranks) | Steps | Takeovers (ranks) |
| --- | --- | --- | --- | --- |
| No spares | 2,420 | | 2,607 | |
| The old rule, with the same short pauses | 2,675 | 3 (15) | 2,605 | 4 (30) |
| First version | 2,613 | 5 (72) | 2,592 | 5 (73) |
| A machine that leaves is remembered by the worse of its estimate and its last 8 s | 2,689 | 3 (35) | 2,679 | 3 (40) |
| Instead, each newcomer borrows an ordinary member's wander | 2,715 | 2 (23) | 2,624 | 4 (55) |
| Both | 2,715 | 2 (23) | 2,693 | 2 (21) |
| Both, with estimates over 60 s rather than 30 | 2,664 | 3 (35) | 2,659 | 4 (43) |
| Both, over 120 s | 2,699 | 2 (17) | 2,648 | 3 (37) |
| Both, and 0.5 s a rank rather than 0.25 | 2,632 | 1 (4) | 2,677 | 2 (18) |
| **Both, and the saving counted from its best moment** | **2,715** | **2 (23)** | **2,682** | **2 (25)** |

So spares gain 12% and 3%. With two other choices of spares they gain 12% and 10%. In the trace's own five minutes, in which the first move comes after two or four, they gain
6% and lose 0.6%. With 8 spares the gains over 1,184 s are 8% and 5%.

### Seeded crowds

Steps in 15 minutes with 4 spares for 96 ranks, over those with none. `Crowds.*` runs the first seeds.

| Eight seeds: the least, the mean and the most | The old rule | This one |
| --- | --- | --- |
| Like the real machines, with pauses of 3 s | 1.01, 1.09, 1.39 | 1.00, 1.09, 1.42 |
| One in 35 is 1.5 to 2 times slower for 15 s, with pauses of 5 s | 0.97, 0.99, 1.00 | 0.98, 0.99, 1.00 |
| For 90 s | 1.03, 1.06, 1.11 | 1.00, 1.05, 1.09 |
| For 600 s | 1.03, 1.26, 1.43 | 1.21, 1.28, 1.40 |
| A changing four of 48 are three times slower, with pauses of 3 s; of 12 s (one run each) | 0.96; 0.94 | 1.04; 1.03 |

Given the same short pauses, the old rule gains about as much on average. What changes is the worst case.

The two very slow machines among 16 now give 12,553, 13,339 and 14,435 steps an hour with no spare, one and two.

| Wrong guess | What happened |
| --- | --- |
| A saving can be summed over the whole replay | Doubling up would have lost time before the machine turned slow, and that was held against it: it came after 51 s, where it now takes under 30. The sum now starts at its best moment |
| Growing back needs no restraint | With a slowness that visits each of four machines for 90 s, a job restarted 47 times in an hour |
| So each layout of the last hour should make the next dearer | The third shrink became too dear, and a job sat doubled up at half speed for 45 minutes. It is the growing that is the mistake, so that now waits |
| A probe that an idle machine passes shows that it has recovered | Real slow machines have slow memory, which the probe cannot see. Passing now takes off only what failing had shown |
| The estimate can be stored every five minutes | A new leader then put back a machine that had just left. It is now stored with the move |

The policy has 26 constants in `rule`, `speeds`, `placing` and `stragglers`, of which seven are the rule's. It is not shorter than the old one: about 820 lines against 650, with
drains, doubling up and ready spares among them.

### What a second reading found

| Fault | How it showed | Now |
| --- | --- | --- |
| Every job sorted all the idle workers, and summed every worker's memory, each second | 500 jobs and 2,000 idle workers took 2.7 s of processor time for each simulated second, models included | Both are done once a round: 0.23 s |
| The last takeover's pause was the price of the next for good | After one pause of 25 s, a gain of 12% could never pay, so no later move could correct the guess | It counts only while it is owed |
| A drained worker's shard was coded afresh over its old holders, full disks included | A fault test filled 10 of 13 disks, and the worker stayed `draining`. In simulation, two full disks were enough | Only disks with room are written to |

With only two disks left that drain still waits, on purpose. Finishing it would trade copies that survive any three losses for copies that survive one, which is
worse than turning the worker off as it is. So the fault test asks for `drained` while disks are full only if four others have room, and otherwise once they have room again.

## The move

A takeover used to write a save on every rank, rebuild every simulation on a new mesh, and read the save back. On a thousand machines the pause was then that of
the slowest disk and the slowest page faults, and a save of 30 s followed.

| Option | Why not |
| --- | --- |
| Copy the state aside, rebuild and restore | 40 bytes a point more, and every rank pays for fresh pages |
| A new mesh, with the old arrays moved into a new simulation | The solver would have to know which members of a simulation are arrays |
| **Keep the mesh, and point the peers' links at the successor** | Chosen. No protocol between ranks has a memory, so once nothing is in flight only the count of tags must be passed on |

`restore` is a collective, so the ranks that stay call it too, on a source that finds each array already in place. It must therefore work on a simulation that has settled. Planes and
probes are carried as they are. The ranks first ask whether every successor is still connected, so the leader can call off even a takeover that it has ordered.

The worker now answers the mesh's port and passes calls on, which the first rank of a machine used to do for its guests. That is all that had kept ranks from coming and going one by one.
So each rank now has all its worker's threads, where two used to share them. That costs nothing: two ranks of 4 million points on two cores took 0.116 to 0.118 s a step
with one thread each, and 0.114 to 0.119 s with two, in three runs in turn.

Between namespaces with links of 800 Mbit/s, 177 MB pass in 1.9 s and the ranks stand still for 2.1 to 2.2 s, in three runs of four; the other took 3.3 s. The old takeover gave 3.8 s in one run. The state
still leaves at the slow machine's pace, and a real one once sent only 35 MB/s, which would be 5 s in double precision.

In one of two runs, on an overloaded host, a machine at a third of its speed was not found in 35 s. My guess is that other work filled the cores of those that waited for it, so that all seemed busy throughout.

## Where a crash's seconds go

After a crash on 400 machines, stepping had resumed in 19 s. I could not reproduce that, and did not find all of it. I expected the set-up: it takes 0.23 s on a layout of 40 x 24, and 0.13 s the second time. In network
namespaces with links of 800 Mbit/s, a restart takes 2.2 s, of which 1.6 s is the spare's state on the wire.

What did show is that the spare waited for each batch of 4 MB before asking for the next. Whatever delays any of its eight holders, a disk or a busy core, is paid 44 times over. `slow_machines.py crash --spares 9 --read-ms 20` delays each read of a disk, in single runs on a loaded host:

| | Stepping resumed after | The spare's reading |
| --- | --- | --- |
| Before | 11.3 s | |
| A ready spare, and survivors that keep their pages | 6.3 s | 5.5 s |
| And three readers | 4.1 s | 3.1 s |
| Six, which it keeps; on a busier host | 4.4 s | 3.2 s |

Six readers gained nothing here over three, where the tracer that makes the delays is the limit; they are kept for slower holders, untested. The first two rows read alike, so most of their difference is the host's noise. Fresh pages are cheap on this host, and were measured at 0.5 s on virtual machines ([save-cost.md](save-cost.md)); that is what keeping them is for.

Keeping pages first raised the peak of memory, in two ways. The scratch of a start was kept while the first steps touched their arrays: 266 MB against 204 MB of stepping, for
3 million points in mixed precision. And pages served only a buffer of exactly their size, so a spare that had rehearsed one block and was given another held both, 352 MB against 248.
Pages are now kept only between runs, a spare rehearses the largest block, and a mapping is cut down to fit. Growing one with `mremap` was not tried, since a move can break up its huge pages.

Two suspects remain, which only separate machines can show. Every survivor reads its shard from a cold disk at once. And a large virtual network takes seconds to wake an idle path, of which a spare needs fifty. A job's log now
gives each part of a pause for the median rank and the slowest, so the next crash will say.

## On 400 real machines

Three mixed jobs of 80 to 200 s, with 18 spares; [earlier-figures.md](earlier-figures.md#saving-moving-and-recovery) has the figures.

- **Moving sound but slow machines gained 15%,** from 350 ms a step over the first minute to 300 over the next. That is one job, and over the 5% below which the rule was to go. So it stays.
- **The gain does not last.** The next job began on the machines that were known to be fastest, and took 322 ms. Within two minutes the rule wanted to replace eleven more, for 21%.
- A crash cost 3.6 s, where ce61c37 took 19, and a silent loss 12.9.
- **A move of 18 ranks stopped the rows for 9.6 s,** against an aim of 4. One successor took 9.2 s to read its 88 MB. Single moves took 0.8 s from a typical machine and 2.2 from the slowest, so a slow
  sender does not explain it all. That move followed a save's commit at once, and its paths had been idle. The next section has the cause.

## Four faults on three workers

These are single runs of `benchmarks/leader/slow_machines.py`, on three one-core workers with 177 MB of state each and links
of 800 Mbit/s each way, in network namespaces of one busy machine. A step took 0.2 to 0.4 s, and the last two had `--spares 9`.

| Fault | Named after | Dealt with after | Rows stopped for |
| --- | --- | --- | --- |
| A drain | | 3.3 s | 2.0 s |
| A processor at a third | 16 s | 26 s | 2.2 s |
| A crash | | 3.2 s | Until the unsaved steps are computed again |
| A silent loss | | 11.6 s | The same |

## Why a move can be slow

It is the network of the machine that is being left. On 36 machines, 112 passages of 88 MB took 0.46 to 2.3 s, in two clusters of times, with the successor mostly idle. Bare TCP
between 20 pairs of them, with no millrace at all, was just the same:

| 88 MB, in seconds | The least | The mean | The most |
| --- | --- | --- | --- |
| One connection | 0.51 | 1.42 | 2.97 |
| One, with CUBIC for BBR | 0.50 | 1.47 | 3.40 |
| Two | 0.38 | 1.17 | 2.09 |
| Eight | 0.58 | 1.22 | 2.31 |

I had suspected BBR, an idle path, and the save just before; it was none of them. A passage now uses both of the mesh's lanes, and asks more of whichever delivers. That change was not timed by itself.

It does not cure the tail. On 960 machines a double job moved 23 ranks of 177 MB at once. Of those, 21 took 1.4 to 5.4 s, one 12 s and one 19.9 s, so the rows stopped for 20 s. That last
sender lost 40% of its time to its host, was idle for another 40%, and sent a steady 9 MB/s; a sender that was slower at arithmetic gave 100. **So the aim of 4 s is missed, and by the very
machines that most need leaving.** The pause is owed, so it cannot recur soon. Two cures remain, of which neither is built:

- Time a few megabytes from each leaver while the job still steps, and leave out of the move those whose passage would cost more than they do.
- Send a copy in the background, and let the successor catch up from the messages that its predecessor has had since. It has time to, since a typical machine is busy for under half of a step. Then no pause depends on the network.

A second `drain` that follows the first at once had twice been served by a restart. In 45 such pairs, with small and with large blocks, it never was.

## On 960 real machines

Each job ran once, in this order, on 3840 x 512 x 2160 cells. The new build (87f808b) had 36 spares. [Its leader was overrun](overloaded-leader.md) before either of its jobs had committed twice,
so there is no figure from commit to commit but ce61c37's, and the run with faults, the crash and the export under load were not reached.

| | ce61c37 | Double | Mixed |
| --- | --- | --- | --- |
| A step, before the first save | 853 ms | 855 | 318 |
| After it | 905 | | 319 |
| Busy: the median machine; the slowest | 331; 863 | 303; 756 | |
| A save: to its commit; stepping lost | 10 and 21 s; 6 s | | 12 s; 4 s |
| Time units an hour | 25.6 from commit to commit, saving every 50 s | | 90 over 160 s with one save |

The double job had not yet moved a rank in its first column. The mixed one began on the machines that the double job had found fastest, and moved none. So the factor of 2.7 between the first column and the
last includes placing, and the 1.0 of the second does not. All three had reached the same time at step 60, to 3e-10.

A rehearsal on 96 machines with 4 spares, under freezes, moved two ranks in 1.2 s, one of them from a machine held to a third of its speed, 28 s after that began. A crash cost 3.0 s. Its saves took 13 and 14 s.

Four jobs on 16 machines each, half an hour later, took 189 and 204 ms a step in mixed precision and 419 and 454 in double, saves included. The cost model was within a fifth of all the 96- and 960-machine
runs of that day, and 12 to 27% hopeful on the day's earlier ones, so I did not refit it.

## The rule in 0.4.0

Each second, the leader works out how the job's last three minutes would have gone with each of these choices. It takes
the one that saves the most time for its price.

| Choice | It is open | Its price, beside the pause itself | Keeps the bits |
| --- | --- | --- | --- |
| Change nothing | Unless a machine must go, because it is drained or told to stop | | Yes |
| Move the slowest pencils to spares | Always | 0.25 s for each pencil | Yes |
| Move them to the job's fastest workers, which then compute two each | If their machines are named as slow, or must go | The same | Yes |
| Save, and shrink to fewer workers | Likewise, or if some workers already compute two | 15 s | No |

A move is made once the time that it would have saved is more than

```text
the pause + the price + 6 s + 4 x the job's debt x max(1 - 2 x the share of a step that it saves, 0),
```

provided that three minutes like the last 8 s would pay for that with the whole debt. The 6 s keep one brief freeze from causing a move. The
*debt* keeps a job from moving too often. It is the sum of the pauses of earlier moves, and is paid off at 1.5% of the
time that passes. So a job's pauses never exceed 1.5% of its time by more than 45 s and one pause.

If other programs keep every one-core worker busy, all have the same busy time. So once most of them wait for longer than
they work, only their work is compared. That finds a machine at under half the others' speed.
