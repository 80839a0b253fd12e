# A goal that room cannot lower, and repairs without a search

## The problem

In 0.5.0, nine functions said how safe data must be, and [several asked the disks](spare-room.md). The work towards the goal used the room on which the goal rested, so
[a drain lowered its own goal](bugs/a-drain-that-fills-disks-past-half-costs-a-rack.md), and [growth cost a rack with no fallback](bugs/uneven-growth-on-half-full-disks-costs-a-rack.md).
Repairs counted no bytes that were on their way, and [filled the disks](bugs/a-drain-after-growth-fills-the-disks.md).

Both cures had been tried, and had worked, but the planner then stalled: one test went from 0.6 s to over 25, and another was stopped after nine minutes. For each shard that could not move it weighed every
way to leave, every code and seven owners, again and again. So the planner had to change first.

## The goal

`data/goal.hpp` has it. It follows from the roster and from the racks that a job's saves have had, which were already stored, so no format changed.
`aim_on` says how much of it a set of workers is to give now. Neither looks at a disk.

Two wrong guesses were caught by tests. Drained workers cannot count only for racks: a fallback then went while the draining workers still gave the third loss
(`WeakSaves.TheSafeOneIsKeptWhileSomeWorkersAreDownAndOthersDraining`). And a new leader takes a worker that is down for one that has only just gone, so
it coded a save anew for a rack that hung on that worker. A new code is now chosen from the workers that are up.
A third showed only on real workers. Two were added to a cluster of two, and the old ones drained at once. The data first widened onto all four, so the drains could never end
(`Drains.BothWorkersOfAClusterCanBeReplacedAtOnce`).

## The code in closed form

A shard survives r racks if its owner's and any r - 1 others hold at most its parity count m. So each other rack may hold m / (r - 1) fragments, and the remainder gives some of them one more.
The sum over the racks, less m, is the most data fragments. That replaces a trial placement of a shard on every worker for each count of racks, and a descent through the codes for each shard.

## Fills and moves

| | Fill | Move |
| --- | --- | --- |
| What | Empty places of one shard, and copies on workers that leave or in crowded racks | A new code for all the shards of a dataset that their own cannot protect |
| Chosen by | Lots among racks that have less than their part, for one owner | `place_shards`, as for a new save |
| Room | Above the floor, less what has begun in the last 5 to 10 s | All of it must fit in spare room |
| When | At once | One dataset at a time, and 5 s after the workers change, since drains come in groups |

A shard still narrows its code by itself where full protection hangs on that. So a small cluster can be drained piece by piece, and a rescue never waits for a dataset's turn.
Only a shard that survives at most one more loss may take the floor. With "up to full protection", any one loss on tight disks could stop a running job's saves.

The drain of 10 among 37 workers, which had not ended in 25 s, takes 1.4 s in the simulation with both cures.

`copies_benchmark` loses one rack of 10,000 workers, under a save with a shard on each. These are the leader's processor seconds until every shard that was hit has its task, in one run
on a busy machine and one on cores that it shared with tests. The old planner was not measured in this way.

| Rack | Shards hit | Ticks | Seconds |
| --- | --- | --- | --- |
| 20 | 420 | 2 | 0.11; 0.16 |
| 40 | 840 | 2 | 0.09; 0.18 |
| 400 | 8,400 | 18 | 1.07; 1.6 |
| 2,000 | 10,000 | 22 | 0.84; 1.7 |

[Tight disks](tight-disks.md#planning) halved that.

## How much room is spare

| Limit | Outcome |
| --- | --- |
| Half, as in 0.5.0 | Passes the old tests unchanged. But with a goal that stays, disks three fifths full would keep a fallback, and block drains, beside plenty of room |
| All above the floor | By arithmetic, the test's drain takes disks from 45% to 95% or more until the old fragments go. The floor protects running jobs, but no new one could start. Not built |
| **Three quarters** | Chosen. It is also the share of a disk that a job may keep |

At first, moving a fragment to an emptier rack counted as a fill. The repairer then took every new save that had been denied spare room, and stretched it with the room above the floor. Such fills now need spare room too.

Replaced copies used to go only once the workers that stay met the goal. With a second drain waiting for their room, that would never be. Workers that are draining now count, since they keep their copies.

## A save keeps its code

Placing a shard again shifted all its holders along the ring, so each got another fragment beside the first. Now only the lost place is filled, by the repairer's planner. A rank that is taken over is still placed afresh, since the takeover forgets its holders.

Deleting the fragments of an abandoned try before the next was not built. An owner that has missed the change may still report the old placement as sound, and a new leader could choose that placement again
and commit it without its fragments. It needs the owner's acknowledgement first. Instead their holders are recorded as former ones, so those fragments go like any replaced copies.

## Eviction

`data/eviction.hpp` has the order. The caller passes the test by which its job waits, which for the queue is the fitting of a crew. It is run with the files' bytes credited to their disks, so no rule
about room is written twice. A first turn lets replaced copies go, and fallbacks follow 10 s later, only if the job then fits.

## What it costs

The code was meant to shrink by a quarter, and grew from 3,600 lines to 4,200. The search and six ways to state the goal went, but the counting of bytes, moves, eviction and the warning are new.
A dataset that is blocked is still looked at every 30 s, since a failed link lapses without an event.
A move needed room for a whole dataset's new fragments beside its old ones, so a save that takes over about two fifths of the disks could not get a new code for a further rack. It now [moves in parts](tight-disks.md).

## A fallback that goes for room leaves its goal behind

The goal was read off the saves that a job keeps. A running job without room for two more saves gives up its safer fallback, so the goal fell with it, and a drain then ended at one rack
(`SpareRoom.ADrainWaitsForTheRackOfAFallbackThatWentForRoom`). Keeping the fallback would stop the saves. So the job's progress now stores the racks that it is *owed*.

The first idea needed no list of workers: any drained worker would be `draining` while a job is owed racks. But one that had long been `drained` would then go back to `draining` on a later
outage, perhaps as its operator turns it off. So the record also names the workers that were draining when the fallback went, and only those wait.

A drain that made a large cluster small was exempt from keeping racks, because the wide code can survive more racks than the narrow one ever could, and the drain would never end.
It now waits for as many racks as the narrow code could give with the drained workers.
