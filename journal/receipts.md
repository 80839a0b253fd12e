# Receipts for what was archived

## The problem

Restored records name output that was archived after they were copied. The leader dropped a dataset when the workers that those
records name had called without it, and no other caller had it. That is an inference from absence, and it had been patched five
times: for moved copies, changes of leader, restored workers' folders, repeated restores and [joins](splitting-joins.md).

It still [lost data](bugs/absent-output-is-taken-for-archived.md), whenever the data lived on only on workers that were off.

## The options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Give a join's manifest to every former owner too | Mends one trigger. Snapshots that have moved are still lost |
| Wait until every listed worker has called | One dead machine stops it for ever, and the records do not list workers that joined later |
| Never drop anything, and let users `forget` | Safe, but 0.3.0 documents that archived output is dropped |
| Put the proof in `testimony.json` | That file is one sector, so that it can be written in place on a full disk |
| Keep the proof as an empty dataset | Needs no new message, but every inventory, and all that reads one, gets a dataset that is none |
| Workers keep receipts in a file of their own | Chosen |

## The choice

`forget`, which `archive` calls, stores a *receipt* with the job: this kind of output, in this range of steps, was let go in this era.
A worker gets it with the order to delete a dataset that it covers, and shows all that it has whenever it searches for a leader.
Restored records drop a dataset only with a receipt, and only once it cannot be read.

- **Size.** A list of deletions was rejected before, since it would grow with every save. But a receipt reaches back to the last
  dataset that stays, so it replaces the earlier ones. A job that is archived in order has two. A worker keeps the latest 256.
- **Eras.** After a restore a job may compute the same steps anew. A receipt says nothing of a dataset from a later era.
- **Loss.** A receipt is written after the deletion, which may make the room for it. Without one, the records wait for the data until
  `forget`. So do those of a job that was deleted since, or archived by 0.3.0. No failure of receipts costs data.

The stored `deleters`, `moved_in_era` and `witnesses` of each dataset went, with the rules by which a worker's word lapsed. Whether a
holder lacks a copy is now read from the [table of copies](table-of-copies.md). So a holder's lost disk no longer keeps an archived
snapshot listed, which was a known issue.

## What stays open

Output with no receipt stays listed after a restore (`ArchivedSince.KnownIssue`). The leader then sees exactly what it sees in
`ArchivedSince.IsNotWhatHasMovedToWorkersThatAreOff`, where dropping it loses data. So no rule of the leader's can serve both.

`export` was thought to wait for it without end. On two and on five workers, with the receipts removed, `export`, `pack` and `archive`
each failed within 10 s, but named only a missing shard. They now name the output, and the request that gives it up
(`an_export_says_how_to_do_without_output_that_has_gone`). Leaving it out with status 0 would pass a partial export for a whole one.
