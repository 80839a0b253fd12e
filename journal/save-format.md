# How a save is laid out and placed

## The problem

A save must survive any three workers or one rack, on links of 70 to 110 MB/s where sending a field costs four times a
step's arithmetic. It must also be readable a box at a time, because restores onto other layouts, regridding and exports
never hold a whole shard. Most choices below were made by counting bytes; only those with times were built and timed.

## Redundancy

| Option | Sent | On disk | Survives |
| --- | --- | --- | --- |
| Three whole copies elsewhere | 3 | 4 | any 3 |
| 8 + 3 fragments, no owner's copy kept | 1.375 | 1.375 | any 3, but every rank restores over the network |
| **8 + 2 fragments and the owner's copy** | 1.25 | 2.25 | any 3; only the replaced rank restores over the network |

The owner's copy does more than one more fragment would. A shard is lost only with its owner *and* three holders, so the
loss of any rack but the owner's is harmless however many holders are in it. Rack safety thus needs only two racks, and
one rule: at most two holders in the owner's rack. Spreading ten fragments over five racks, the usual rule, is not needed.

On four workers, surviving three losses means three whole copies. That is 2.4 times the traffic of a large cluster, and
it is what "the most that it can" asks for.

## Stripes of small chunks

Cutting a shard into eight long pieces is simplest, but reading what lay in a lost piece then fetches eight times its
size. With 16 KiB chunks dealt round the fragments, a decoded stripe yields eight neighbouring chunks, so a long read
costs its own size with or without losses. The chunk size comes from the shortest usual run, half of a plane of a
64 x 64 x 1024 block (256 KiB): 16 KiB chunks over-read it by 6%, and 64 KiB ones by 25%.

Each chunk carries its own checksum, seeded with its file's name and its number. A table of checksums would have to be
fetched and trusted first. This way a keeper serves bytes without looking at them, the reader's check covers disk, memory
and wire at once, and a chunk from another save or another place is rejected. That last property later made it safe to
overwrite a dead save's file (see [save-cost.md](save-cost.md)).

Restoring 160 MB on loopback took 0.23 s from the owner, 0.17 s from data fragments and 0.23 s with three machines lost
(`saving_benchmark`, one run), and up to 0.63 s when the machine was overloaded. So decoding is not what a restore waits for: the link needs 1.8 s.

A Cauchy matrix has rows that do not depend on the number of fragments, so a file is named by k and its index alone.
Holders can be added or dropped without touching the others, and re-encoding with another k never overwrites a file that
a committed manifest names.

## Placement

Random holders would give each worker a new set of peers at each save. A ring gives it the same twenty. The first idea
for the ring, sorting by each node's fractional position within its rack, puts all unlabelled machines at one point,
where ten of them would take the fragments of half of a large rack. Giving racks of equal size evenly spaced phases
cures that: on 4,000 nodes in equal, unlabelled and mixed racks, no node holds more than 11 fragments. Placing them takes 4 ms.

After a loss, a placement changes only if the new one protects better. Otherwise a four-worker cluster with three
machines rebooting would rewrite its manifest to forget three sound copies.

## What the tests found

- A new shard is checked as it is encoded. On a cluster of one nothing is encoded, so a truncated shard was acknowledged.
  It is now read back.
- With a thread for each holder's call and four standing threads for tasks, a worker and its solver peaked at 25 threads,
  and 1,048 workers on one machine came near its limit of 32,768. Tasks now get threads on demand, and small shards call
  their holders in turn.
- 100,000 tiny saves on five keepers in one process, in memory-backed folders: 3.8 ms each, 15 MB resident at the peak,
  and no thread, descriptor or file left.
- libFuzzer, with the address and undefined-behaviour sanitizers: 648,000 inputs to the manifest, request and shard
  readers in 5 minutes, and nothing found.
