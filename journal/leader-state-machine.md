# How the leader keeps from saying what is not yet durable

## The problem

Every promise comes down to one rule: nothing leaves the leader, as an order, a reply or a view,
before the state that it rests on is in the store. A commit takes milliseconds to seconds, its
outcome can be unknown, and a deposed leader can go on talking to workers that have not found the
new one.

## The options

These were weighed on paper; only the last was built.

**Block on each commit.** Simple, but heartbeats from 4,000 workers would queue behind an fsync, and
a slow store would look like silent workers.

**Hold all output until the pending batch commits.** Rows are always pending, so views would need a
snapshot of everything at every batch.

**Two copies of each record.** Decisions change `next`; orders and views read `durable`. The large
parts (the case, the members, a manifest) are shared pointers, so a copy is cheap and "changed" is
a pointer comparison. Touched records are written in the order of their first change, and a reply
waits for everything touched before it. This is what `src/leader/cluster.hpp` and `store.cpp` do.

Three things followed from it.

- Deletion needs no list of the dead. A dataset is dead if the durable records show that nobody can
  commit it: its attempt is over, or its step is settled. A job, attempt or term that the leader has
  never heard of is *not* dead, because the leader may be the one that is out of date. So a deposed
  leader's orders to delete are still right.
- A worker stays claimed until its attempt's end is durable. Otherwise two jobs' records could land
  in different batches, and a new leader would find both claiming it.
- Holds and unfinished uploads are not stored. A hold's id names its save, and a new leader keeps
  everything for a minute, so any leader can renew one. An upload's id carries its term.

## What the simulation found

A schedule is 3 to 10 faults and commands on 4 to 7 model workers, then healing. It takes 3 to 5 ms.
The first run of 10,000 found no broken promise, but 3 schedules that ended with a save weaker than
it should be; 30,000 and 60,000 found more. All were in repair:

| Found | Cause |
| --- | --- |
| A fragment stayed missing | Its disk was replaced while the save was in flight. A later fragment of the same save put the dataset back in the inventory, so nothing looked wrong. The roster now records the date of each new disk, and a commit doubts every disk replaced since the save could have begun |
| The same, 1 in 60,000 | The first fix assumed two saves in flight at most, and the model had three |
| Marks of lost copies were never written | They were held back to go with the job's next batch, which was for the *next* save |
| A save stayed at two holders | Repair avoided nodes that had refused a fragment, and nothing woke it when that doubt expired |

Two other failures were faults of the model: it delivered a dead process's orders to its successor,
and it took a repaired manifest of a deleted job for a new commit.

The worst bug was found by reading, not by the schedules. A new leader that had heard few workers
placed fragments on those few, or on none, and would commit that save and delete the protected one
before it. Repair put it right seconds later, and the schedules looked at protection only at the
end. A shard now counts only with the placement that its rank has at present, and a test watches
every manifest through a slow change of leader.

## What the black-box faults found

A worker that restarted with an old copy of its disk, and so with the same disk id, was trusted.
Its inventory did lack the save, but inventories were compared only every 15 s, and only with saves
at least that old, for fear of one that had been overtaken in the post. `status` claimed full
protection, three more workers were destroyed 10 s later, and the save was gone. The schedules had
no such fault, and asked only that copies be rebuilt in the end. Now a process's first inventory is
compared at once, and every shard with a copy on a restarted worker is verified, since an inventory
names datasets and not copies.

## Planted bugs

`tests/unit/leader/plant_bugs.py` compiles one wrong line at a time into the leader. At first the
schedules caught 17 of 19. One miss was a commit that did not wait for the records' shards: the model
always finished both together. The other was an old attempt's report being believed: the model's
links never reordered. With a delay for records, and heartbeats that arrive again up to 15 s late,
both are caught.

Faster scrubbing then hid the bug "a disk replaced during a save is trusted", since the copy is
rebuilt within a minute anyway. It left the list and has a test of its own. The 18 that remain are
all caught. The rarest, a deposed leader deleting a later attempt's save, first showed at seed 7,740
of the thousand seeds that end in 0.

## After the leader was rebuilt

Once a job's saves [only moved forward](rebuilds.md), all 41 planted bugs were run again.

| Caught by | Bugs |
| --- | --- |
| `MakingRoom`, or the first tenth of the schedules | 38 |
| Later schedules: unchecked copies trusted by a new leader (seed 131), and a fallback that goes before the output is safe (702) | 2 |
| Nothing: an old attempt's report counts | 1 |

That one passed every plain test, and the 12,500 general and takeover schedules. Late heartbeats used to show it, and my guess is that
they no longer do because the leader now drops any that another has overtaken. `Recovery.AReportOfAnEarlierAttemptCountsForNothing` now
catches it. The script plays the first tenth of each kind of schedule first, since all of them take about 20 minutes of a busy core.

New seeds gave 32,395 schedules of the ten kinds: 11,935 from seed 100,000, and after the fix below 20,460 from 200,000, 300,000 and
400,000. That is a tenth of the manual's long run. Four failed, and none lost data or gave a wrong row.

| Seed | Outcome |
| --- | --- |
| 102035 | A bug: [a fallback went while it was being repaired](bugs/fallback-goes-while-it-is-repaired.md) |
| 101014 | [Probably the audit's fault](leads/saves.md#the-simulation) |
| 105002 | [Open, in the queue](leads/queue.md) |
| 302008 | A bug: [a job that might not grow kept its cut-off worker](bugs/job-that-may-not-grow-keeps-its-cut-off-worker.md) |

A model that had not written them read two edits to tests. The store's model now lets a joined dataset commit without its rows, but only
one that is taken up to be split, and it requires that such a one is never kept. `LongSheetQueue` now writes with a real kernel, asserts that
the cell changed, and must still find the earlier flip. Both are as strict as before.

## Wrong guesses

- That a save which a member cannot write should end the attempt. For the last save that throws away
  everything since the one before, and then fails in the same way. It now waits for room.
- That scrubbing could run at 0.5 MB/s a machine unnoticed. By arithmetic, not measurement: checking a
  160 MB shard takes about 0.1 s of a machine's only core, and on 1,000 machines that would be more than
  one freeze of the whole job a second. It runs at 20 kB/s.
- That a job with no live attempt, durable or not, could be deleted. A start, a cancel and a delete can
  all come before one commit, which left workers claimed by a job that was gone, and the leader threw.
  It was found by reading. Once the schedules sent `delete` straight after `cancel`, they met it within
  500 seeds.
