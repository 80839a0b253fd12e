# One table of copies

## The problem

Whether a copy counted was spread over `bad`, `former_holders`, `unverified` and `left_behind`. A restarted worker scanned every
shard of every dataset, and a check of one shard inspected them all. A profile at 4,000 workers gave those 14% of a cold start,
and 37% of the leader's time with 25 datasets.

## The design

| Option | For | Against |
| --- | --- | --- |
| A row for every copy | One place for everything | About 3 MB more for each record of 10,000 shards, of which the leader has two. Not built |
| **A table of exceptions by worker, and the manifest's inverse** | Empty while all is well. The stored format stays | Two look-ups for a worker's bad copies |

A survey keeps what each shard survives while all its copies count. It then looks only at the shards that the table names, or that
lie on a worker that is away. A dataset that is weaker than the cluster allows is still gone through whole.

`left_behind` could not simply go. Protection is shown by the durable manifest, and a repair may give the same worker another
kind of copy, so the old one's verdict must outlast the new one's. It is now a column of the table.

A copy is replaced in one place, which remembers its holder. Before, a shard that was uploaded again forgot them. Two more cases
of [a holder that was dropped before it confirmed](bugs/holder-forgotten-before-it-confirms.md) were mended later.

## What it gained

`copies_benchmark` has 10,000 workers and four datasets. These are processor seconds, and leave out the storing of manifests.

| Three runs each, in turn, on a loaded machine | 0.3.0 | Now |
| --- | --- | --- |
| A new leader's first second | 0.26 to 0.36 | 0.05 to 0.09 |
| Five minutes of scrubbing | 7.4 to 11.5 | 0.006 to 0.011 |
| A crash and its repairs | 3.6 to 6.3 | 0.16 to 0.31 |
| 1,000 workers restart, before their checks | 7.1 to 10.4 | 0.02 to 0.04 |

The job's share of each disk was also counted from all placements each second. It is now counted when they change.

## Repair in 0.4.0

The leader has a shard with a bad copy repaired. It plans from the copies that are sound, so a worker that is absent, full,
read-only or hung holds up no other copy. The shard's owner, or a new one, checks its file and decodes it anew if need be.
Each holder checks its fragment, reading from the disk and not from the cache, and only those without a sound one are
sent another. Each copy gets its own verdict, and whatever has succeeded is recorded. In the code one operation,
`Keeper::protect`, does all this, for new saves too.

No repair gives up any of full protection, either in workers or against a rack. Sound copies on full and drained disks count towards
that. If too few machines remain for k + 2 fragments, the shard is encoded again with a smaller k. When new workers join,
weak shards spread to them once none has joined for 10 s.

Copies that a repair makes redundant stay until their dataset is removed. The leader remembers which workers have them,
until each reports none or loses its disk, and names those that are off when a save cannot be read. If a shard cannot be read, or cannot be made as
safe as the cluster allows, the leader has the workers list such copies. It checks those that would help, and enters them
in the manifest. The same finds data that has moved since a backup of the coordinators' records.

| Event | What happens |
| --- | --- |
| A copy is found damaged or missing | It is repaired, elsewhere if its disk cannot be written. That worker's other copies of the same save are checked at once, and all that it holds if the damage is in a second dataset |
| A copy's file vanishes or is cut short, as in a purge of a scratch disk | A worker looks at the sizes of 2,000 of its files each second, in turn, and at all of them once one is wrong. It reports the loss, so `protection` does not count that copy until it has been repaired |
| A copy cannot be reached for a check | `protection` does not count it, and another worker tries, from its own rack if there is one. If that fails too, all that worker's copies are checked, and those that do not answer are replaced |
| A disk dies under a living worker | The worker reads from its disk every 10 s. If that fails, or takes over a minute, it reports that it holds nothing and can write nothing |
| A repair's own disk hangs | After 30 s the repair fails, and another worker takes it over |
| A worker's address leads to another worker, as behind address translation | That one refuses the copy, and `nodes` says so |
| A worker restarts with its disk | The disk may have gone back in time, so every shard with a copy on it is checked at once. Until then, `protection` does not count those copies. A new leader finishes the checks |
| A worker returns with an empty disk, or restarts before a new shard has been entered in its manifest | Its copies are recorded as bad, until they have been repaired or found sound |
| A holder is silent during a save | After 20 s without progress, sending to it fails with its name. The other holders keep what they got |
| An owner is silent during a read | After 2 s the reader turns to the fragments. If they are not enough, it tries everything again, and waits 20 s |
| A disk is full | The copy is refused before any data moves, with the machine's name. Saves leave 256 MiB free, or 2% of the disk if that is less |
| A write fails, as under a quota or on a read-only disk | The worker reports its disk as full, and tries it each second until a write succeeds |
| `fsync` fails | The file is deleted, and is never synced again. A new shard is written anew each second, from its fragments or from the cache |
| A worker dies while it writes | The file never gets its final name. It is removed at the next start, or with its dataset |

Repairs give way to running jobs. They keep the same pace as a save, and each waits up to 30 s while its machine's job
is saving or restoring. A worker works on at most 4 shards at once, of which 2 may be repairs, and serves at most 96
connections. The leader keeps it supplied with two repairs, or with up to 32 that total no more than 32 MiB, so that
many small datasets do not wait on the leader.
