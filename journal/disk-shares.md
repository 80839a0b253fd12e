# A job's share of the disks

**Problem.** The estimate of a job's disk counted saves and snapshots only. A job with 131 GB of planes was accepted
on disks of 300 MB, filled them, and stopped another user's saves.

**At admission** the estimate now counts planes and probes up to the job's end, with their copies. Reading the storage
format showed a second cost that the payload hides: each save adds a dataset of records, and each of its files has a
4 kB header and at least one 16 kB chunk. One probe saved every 10 steps on 11 workers is 320 bytes of values and
220 kB of files for each worker, so the files are counted too.

**While it runs,** the plan can be wrong, because dt is a guess. Options considered, none timed:

| Rule | Why not |
| --- | --- |
| Pause at the planned size, plus a margin | Pauses a sound job on an empty cluster, only because its dt was short |
| Pause when a disk is under a fixed part free | Pauses every job with a probe, not the one at fault, and any job on a laptop with a full disk |
| Look only at committed datasets | A rank buffers up to 64 MB of records, which with copies fills a small disk in one save |
| **Three quarters of (free + its own), counting unsaved records and the next 3 s** | Chosen. A small job never meets it, and each large one leaves a quarter of what it found |

My first version ended the job's activity, like `pause`. That is wrong when something else fills a disk for a minute:
the job would wait for a person. It now stays active, and the queue starts it when there is room.

**Rows** are shown by `plan` but not counted at admission. They lie on the coordinators, whose disks the leader does
not know, and holding them against the workers' disks would refuse every open-ended job (`steps = 1e9` is 96 GB).
