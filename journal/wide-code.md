# A wider code for large clusters

## The problem

With 8 + 2 fragments a shard goes with its owner and three of its ten holders. A save has 4,000 shards, and needs them all. A study of 0.3.0
found that losing 120 of 4,000 machines at once lost the save one time in four. The ring also took racks in the order of their names, so any
four neighbouring racks were fatal, and those are the ones that share a feed. A cure could send and store a tenth more.

## The code

These are from the binomial distribution, for 3% of 4,000.

| Code | Sent, against 8 + 2 | Holders | Saves lost | Racks survived, of five |
| --- | --- | --- | --- | --- |
| 8 + 3 | +10% | 11 | 3% | 2 |
| 11 + 4 | +9.1% | 15 | 0.7% | 2 |
| 12 + 4 | +6.7% | 16 | 1.0% | 2 |
| **15 + 5** | +6.7% | 20 | 0.24% | 2 |
| 16 + 5 | +5% | 21 | 0.32% | 1 |

16 + 5 was the plan. But 21 holders in four other racks put six in one of them, and 20 put five in each. So one fragment fewer survives two racks of five, for 1.6% more bytes.
Each fragment also has a header, a list of checksums and half a chunk of padding, about 28 kB. So 15 + 5 sends over a tenth more for shards under about 8 MB, and twice as much for one of a single chunk.

`WideCode.*` in `saving_tests` tries losses on the real placements, 50,000 times for the first two rows.

| Lost at once, of 4,000 | No labels | Racks of 20 | Racks of 40 |
| --- | --- | --- | --- |
| 120 machines | 0.16% | 0.17% | 0.18% |
| Six runs of 20 neighbours | 0.18% | 0 | 0 |
| 200 machines; it was 85% | 4.2% | 4.5% | 4.4% |
| Ten neighbouring runs of 20, over 26 sets of names; and any ten | 4.6%; 4.6% | 0.06%; 0.03%, which are 3 and 8 cases | |

## The holders

Racks take their turn on the ring by the checksum of their name, and in the same order on every lap. A new order for each lap would make twenty times as many sets of racks
fatal. A machine without a label is its own rack, so those are shuffled too.

One machine down in one of five racks put six holders in another. So an owner looks at 24 candidates, and drops four from the fullest racks. A hard limit for each rack
was not built: it would make a few small racks hold a fragment of every shard. A repair likewise takes the emptiest rack that it finds in 256 draws.

## What waits for it

This was the design of 0.4.0, and [it lost data](bugs/weaker-save-replaces-one-that-survived-six.md).

Every rule about weaker saves compares protection. Taken as they were, they would put a cliff at 24 workers: one machine down would keep a fallback for good, and a drain
to 23 would never end. A code that widens by degrees has such a cliff at each degree. So those rules still ask only for three workers or a rack, and repairs restore the rest when they can.

A narrow dataset is not widened when the cluster grows, or after an upgrade. Replaced fragments stay until their dataset goes, so its share of the disks would rise from 2.25 to 3.58 times its size.

## What it costs

`saving_benchmark`, three runs on one core of a loaded machine. These are processor seconds of the owner and all its holders, for 160 MB.

| | 8 + 2 | 15 + 5 |
| --- | --- | --- |
| Protecting a shard | 0.48 to 0.58 | 0.57 to 0.62 |
| Restoring it without its owner | 0.35 to 0.49 | 0.39 to 0.60 |
| And without two data fragments | 0.36 to 0.38 | 0.43 to 0.47 |
| Protecting a shard of 40 kB, which is all connections and files | 0.015 to 0.019 | 0.035 |

With a save every 75 s, that is 0.1% more of a core. It was not measured over a real network.

## The leader

Twice as many names would have taken a dataset of 10,000 shards from 20 MB to about 28, and packing one already took over a third of a second.

| Option | Outcome |
| --- | --- |
| Store the ring, and derive the holders | Repairs, unreachable holders and every later change of the rule would be exceptions. Not built |
| Numbers for workers throughout | Every user of a placement would need the manifest's list of names. Not built |
| Boost.Flyweight | Its headers would be in most of the program's files. Not tried |
| **Interned lists** of holders and of pieces, counted so that they go with their last user | A shard's record is 80 bytes. A job's placements, its save in flight and both copies of each manifest share the lists |

A large manifest is stored as a flat table, and the index by worker is two arrays. `copies_benchmark`, one run each, for a dataset of 10,000 shards:

| | Before, with 8 + 2 | Now, with 15 + 5 |
| --- | --- | --- |
| Memory for the first | 20.2 MB | 10.7 MB |
| For each further one with the same layout and holders | 20.3 MB | 2.5 MB |
| Stored, for each shard | 376 bytes | 105 bytes |
| Packing | 0.37 s | 0.034 s |
| Loading, in a new leader | 0.62 s | 0.07 s |
| Planning the repairs of a crash, in four datasets | 0.07 s | 0.18 s |

A repair still stores its whole manifest, at most once in 2 s. Storing only the changed shards would need a second record that must agree with the first through damage and backups,
to save 0.03 s. That was not built.

Once by hand, a save of 66 shards on 75 real workers lost two of its five racks and the leader at once. It exported the same bytes, and survived six workers again 14 s later.

## Choosing holders in 0.4.0

Holders are chosen outside the owner's rack, though up to two may share it when there are too few others, or five with the wide code.

To choose holders, the machines are put in a circle round which each rack is spread evenly, and an owner takes the next
that suit. With 24 workers or more the racks are shuffled, since those with neighbouring names often fail together.
At any cluster size, a worker sends to at most 20 others, and receives from about as many. While a job with shards
over 8 MiB runs, each worker keeps a connection open to its holders, because on some large networks an unused path takes
seconds to wake.
