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
