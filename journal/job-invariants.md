# A job's invariants

`src/cluster` had no assertion in 26,000 lines, while a job's record had 37 public fields that 124 functions could write.
The simulation's oracles judge what users see, so an impossible record was found only if it later led somewhere bad.

`jobs/invariants.cpp` now lists what must hold of a record, and of each change to it. `BatchWriter` asks before it
writes the job, which is the one place that every change passes through.

## What happens when one is broken

| Option | Why not |
| --- | --- |
| Abort the leader | The next leader would make the same decision from the same records, so one job would take down all |
| Store the record, and warn | The record is what a bug would use to delete a save |
| Refuse the write, and leave the job as it is | Replies wait for writes in order, so every later request would hang |
| **Go back to the durable record, and fail that job** | Chosen |

The job loses only what was never shown: rows and saves that were not yet durable. Its user's settings are kept, since
their request is about to be answered. `resume` tries again. The simulation stops at any such halt.

## Two things that shaped the list

- A halted record must itself pass, or a job that was stored broken could never be cancelled or deleted. So the rules
  about its phase are all made true by halting, and those about its saves are asked only when the saves change.
- They are asked for each heartbeat of rank 0 that brings rows. None looks at a rank, a worker or a shard: the dearest
  compares two lists of fallbacks. Only the halt itself visits every worker, to free its claims.

The 2,000 schedules of each kind that were run first broke none, so these rules guard later changes, and found no bug.
