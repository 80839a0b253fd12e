# Joining a job's records

## The problem

Each save with planes or probes left a dataset for the job's life, with a shard on every rank and ten fragments of each. A study of 0.3.0
measured 5 MB of the leader's memory for each at 4,000 ranks, which a month's 2,900 saves would make 15 GB.
Writing only on the ranks that have records cures probes, but a plane across y touches every rank.

## The options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Solvers keep their records, and write them all again with each save | A crash forgets them, and 10,000 machines crash about as often as they save. Rewriting grows with the square of the saves |
| Solvers read earlier datasets, and write the joined one with a save | The steps wait for gigabytes. Each rank needs manifests in mid-attempt, and a rebuild could not give the same checksums without the parts |
| The leader keeps old manifests on disk only | The files, inventories and repairs stay as many |
| Workers join committed datasets in the background, as a kind of repair | Chosen. It needs no new message, and the solvers know nothing of it |

## The choice

Records no longer depend on the layout, so each array of a joined dataset is its parts' arrays end to end, however they were cut.
Up to eight small neighbouring shards become one at each join. So the few newest datasets have nearly all of a job's shards.

A join has at least four parts, and is at least three times its largest. So a byte is written again at most log3(saves) times, and not at all once its shard nears 1 GB.
Beyond that size the number of shards follows the bytes, which the disks bound.

Three rules keep it out of everything else's way:

- Only records up to the job's earliest fallback are joined. No rebuild ever has to make a joined dataset.
- It is committed unkept, repaired like any dataset, and adopted only when what is sure of it matches all that any part may give.
- It is adopted in the batch of a save. A coordinator's backup is promised to bring back the jobs that have not saved since, and
  parts of a pack are matched by their save. Swapping at any other moment would break both.

A worker reads the parts twice and compares checksums, since the parts are then deleted.

## A month of saves

A month is about 3,000 saves. Each trial ran once, on a loaded machine.

| Saves | 100 | 1,000 | 3,000 |
| --- | --- | --- | --- |
| Six real workers, a probe and a plane: datasets of records | 19 | 15 | 18 |
| Files on the workers | 495 | 367 | 422 |
| The leader's resident heap, in MB | 5.3 | 7.9 | 10.5 |
| In another run, seconds from the leader's kill to an answer, three times each | 1.5 to 2.9 | 1.5 to 2.4 | 1.5 to 1.9 |
| The simulation, 64 ranks that all record: files | 4,988 | 4,925 | 5,078 |
| A new leader's heap, in MB | 0.81 | 0.80 | 0.83 |
| Processor time to load it, in ms | 33 | 44 | 56 |

The real leader's 5 MB of growth was not traced. A new leader holds every dataset for a minute, so three changes in a row raised the datasets to 65 for that long.

## A pause in the joins

A model once saw no join for 5,000 steps after a worker's kill, on an overloaded machine. Four more kills gave pauses of 6 to 7 s, so it was not
reproduced. But a join could begin only if no save was being committed at the leader's round, which is seldom when commits are slower than saves.
It now waits only for the last join's adoption. In the simulation, with a save each step, commits of up to 1.5 s and 30 kills, the longest pause fell from 29 s to 20 s.

## Left

A job that stops keeps the few datasets that it has then. Records of 0.3.0 are not joined: they depend on the layout, and may overlap.
A backup may name parts that are gone, and those are [split off again](splitting-joins.md).
