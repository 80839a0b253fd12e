# Splitting joined records after a restore

## The problem

A restored coordinator is promised the planes and probes that it names. [Joins](joined-records.md) delete those datasets, and a
snapshot of a running coordinator leaves no trace by which they could be spared. A test that froze a coordinator, copied it, let the job
go on and restored the copy got none of them back.

## The options

Only the first and the last were built.

| Option | Outcome |
| --- | --- |
| Join nothing from before the coordinators' last outage | Covers only copies of a stopped coordinator. Removed |
| Keep the parts for some days | Twice the room, the files grow again, and an older backup still fails |
| Describe a joined shard only on its owner | One lost disk would lose it, where the parts survived three |
| Adopt the joined dataset, with a mark at the restored save | Copies nothing. But holds, packs, kept copies and later joins would all need the mark, and nothing would show that it came from the same history |
| Write the parts again from the joined dataset | Chosen |

## The choice

The restored records have each part's manifest, and a joined array is its parts' end to end. So a worker can write a part's shard
again, bit for bit, and the old checksum proves it. Nothing else in the leader learns a new kind of dataset. It costs one more copy of those records for a while.

- **The manifest** lies on more of the first shard's workers than that shard can lose, before the join takes its parts' place.
  It has no placements, so it never changes. The repairer finds the copies as it finds any strays. It is sent again when those
  workers change or restart, by each new leader, and daily.
- **Sparing.** Records are *missing* until a leader has found their files in the present era. No joined dataset that may span missing
  records is deleted. That follows from stored records alone, so `accept-loss` writes no more than before, and a change of leader loses nothing.
- **Archived or joined?** Both leave a part's holders without it, and the joined dataset's own holders may all be off. At first the owner
  of a first part's first shard was given each later manifest too, and nothing was given up before that worker had been asked. That lost
  the records if a repair had replaced the owner. Now only [a receipt](receipts.md) shows that they were archived.
