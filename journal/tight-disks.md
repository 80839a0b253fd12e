# Drains and saves on tight disks

## The problem

With [the floor](floor.md) and [a stored goal](goal-and-planner.md), room no longer cost protection, but work stalled for lack of it. Several such stalls had been seen once, and none had a test.

`tight_disks_test.cpp` now plays each seed twice: on roomy disks, and on disks that the same growth, outage, drains and changes of leader fill to between 40 and 95%. The first run says which drains can end at all.
A first version used the simulation's usual shards and clusters, and only 3 of 84 seeds failed, because headers outweighed the fragments and few layouts needed a new code. With shards 16 times as large,
and clusters that have no rack to spare, 21 did.

| Of 84 seeds | A job ends weaker | A drain waits that would end on roomy disks | Saves are refused |
| --- | --- | --- | --- |
| Before | 11 | 11 | 2 |
| With moves in parts, and leftovers by shard | 11 | 2 | 4 |
| And racks that stay owed | 1 | 2 | 4 |
| And the rest of the changes below | 1 | 4 | 1 |

Those that remain are at 85% or more. The weaker job and the refused saves follow the outage of a rack, whose rescue may take the floors.

## What was wrong

| Symptom | Cause | Change |
| --- | --- | --- |
| A drain stalls from three fifths full | A new code needed spare room for the whole dataset, and a disk was left out unless it had room for a whole shard | As many shards move as fit, and the rest follow when their old fragments have gone |
| Every disk stays at 97%, short of the goal | Old fragments stayed until the whole dataset met its goal, for which it needed their room | They go shard by shard. They only ever served their own shard |
| A rack returns, and has no room for new fragments | Its old ones stayed, though too few were left to be of use | If room is lacking, they go once every former holder has listed its files, the shard has full protection, and they cannot better it |
| A nearly full shared disk is tried for ever, with no note | Each worker had room for its copy, and the disk not for all. The next plan drew the same lots | Those workers are left out of the next plan, and named if none is left |
| After a restart or a change of leader, a job saves once and then fails for a minute | The new leader held every save for 60 s, in case a client was reading it | The ledger says whether any client may be. An export costs two more writes of it |
| On a shared disk the job then never saved | Floors were given up only while a save was in flight, and a refused routine save is abandoned at once | They stay given up until one commits. That costs one routine save |
| A job is admitted on four workers with one disk, and never saves | A plan counts 2.25 copies, and four workers keep four | Under 11 workers, a new job is admitted by the true code |
| A drain that makes a large cluster small never ends, even with room | One shard that a new code would not better called off the move of all | Shards that meet the goal and need not leave are left out |
| A worker is `drained` while a job owes a rack that needs it | Only drains that had begun before the fallback went were held up | Any drain of a holder of the last save is, for as long as the rack is owed |
| A worker goes back from `drained` to `draining` | Former holders of that fallback were held up too | Only those that it needs are |

The tests that a waiting drain has a note asked whether the field was there, and it always is. Once they asked for text, 3 of the 84 seeds failed: two by the large cluster that becomes small, and one whose running job's saves kept a worker.

Two were then tried on real workers with small tmpfs disks, once before and once after.

| | Before | After |
| --- | --- | --- |
| One of 12 workers in six racks is drained, with disks 62% full | Still `draining` after 240 s | `drained` after 103 s, with disks up to 90% on the way. The save was then exported with two racks wiped |
| A job on four workers is resumed after a restart, with room for 2.4 saves | One save, and then none for about 50 s | A save every 5 to 10 s from the start |

A third try had coded saves of several finished jobs on disks 59% full. During the drain another worker was away for 10 s, and the coordinator restarted. Disks reached 98% and came back to about 73%, with the drained worker's rack-mate at 77%.
After 200 s that worker was down to 14%, but still `draining`, and its note asked for more room. The last job's protection was whole. So a drain that begins at three fifths may itself take a disk past three quarters.

## How much a drain may take

| Limit for a new code | Outcome |
| --- | --- |
| A quarter of the disk, or two shards, at a time, from all the room above the floor | Up to two more seeds end their drains, at 90 and 95%. But disks that began at 45% reach 85%, and disks without spare room are coded anew, both of which tests forbid |
| **Spare room, or one shard's worth on a disk that has any** | Chosen. A drain that needs a new code on disks over three quarters full waits, and says so |

No code is chosen for fewer disks while old fragments are about to leave the others, since a narrower code takes more room for good. Each part waits 30 s for its dataset to rest.

## Planning

`copies_benchmark`, in the leader's processor seconds until every shard has its task. Old and new ran at once, three times, on an overloaded machine.

| Rack | Before | After |
| --- | --- | --- |
| 20 | 0.17 to 0.18 | 0.14 to 0.15 |
| 400 | 1.65 to 1.84 | 0.77 to 0.92 |
| 2,000 | 1.57 to 1.77 | 0.84 to 0.97 |

Counting a shard's racks without a table of its nodes, and finding the workers with room without copying their names, gave 1.6 to 1.2. Most of the rest came from filling a placement's places before its list is interned, where each of 20 had made it anew.
Numbering the workers, which had been the plan, was not needed. Look-ups by name are still about a third.
In the 10 s before a loss counts, each turn of the background check has the troubled shards looked at again. That stays within the repairer's share of each tick, and is not in these figures.

## What stays open

- **A job's worker is lost while other programs have filled every disk.** A spare's floor is for fragments, so none has room for the shard. A shard's room on every spare would cure it, at the cost of that room on all idle disks.
- **An abandoned try's fragments** stay until that save has committed and rested. Deleting them sooner [needs the owner's word](goal-and-planner.md#a-save-keeps-its-code).
- **The code grew again,** by 3%. Uploads and joins now go by the room above the floor, in place of their own sums, and a second rule for leaving disks out of a move has gone.
  The wait of a save for disks that fill and empty, and the early end of a fallback, stay: the floor covers only the present placements, and only the next save.
