# Leads about kept copies

| Lead | Outcome |
| --- | --- |
| `unpack` of a place that gets a copy every few seconds said "no whole generation" | True by reading; not reproduced. Five generations that were replaced while being read counted as damaged. They no longer do, and the last rows, which go with their generation, are read only once. After twenty it says to pause the job |
| One paced scrubber could take over a day | True: each large dataset took two minutes. The pace now fits all datasets into half a round. `KeptCopies.ReadingAllDatasetsBackIsPacedToFitInARound` |
| After a change of target, the old place is read with the new keys | It was not read at all. [It now is](../bugs/changed-target-hides-the-copy-that-status-shows.md), with its own |
| 403, `InvalidObjectState`, EACCES or ESTALE on one file | True. [Each now makes that file unreadable](../bugs/s3-object-that-cannot-be-read-stops-unpack.md) |
| Output that was lost before it was copied has a sound place called damaged | True in the leader's model. A copy now reports what has no files there. `KeptCopies.OutputThatWasLostBeforeItWasCopiedIsNotSoughtThere` |
| After a restore, a place with only later generations is just called damaged | The warning now says that `unpack` finds those |
| With few workers up, a fetch waits ten minutes | Meant, so that they are not filled with what the others will bring back. The manual had left it out |
| "Cannot be written" stays in `status` throughout a rebuild from the target | True, since no copy is tried without a save. It is no longer shown then. `KeptCopies.ARebuildFromTheTargetDoesNotSayThatItIsStillAway` |
| In an outage, 429 datasets of records had only one join | A limit of speed, not fixed. Joins go one at a time, with 64 parts each, and a tiny job that saves twelve times a second outruns them on a busy machine: 1,236 datasets after 130 s. In one run each of 75 s, 0.4.0 reached 367, and a cluster with no target 176 |
| After a rebuild of 468 attempts, `logs` no longer says "joined again" | By reading, meant: it keeps 300 events, and only 20 about saves |
| The same s3:// address on another server counts as a renewal, and `--off` forgets former keys | True by reading, and left. Each job is copied again, since its indexes are not found there. The old server keeps its files, which `unpack` reads with its keys |
| With Slurm's log on the full disk, the script exited 1 and did not requeue | Reproduced and [fixed](../bugs/slurm-ends-if-its-log-is-on-a-full-disk.md) |
| `submit` accepts a branch of a save that is lost for good, and it stays paused | Reproduced in the leader's model, and no bug. A leader cannot know that a save is lost for good: workers return, a save is fetched or computed again, and even emptied disks may be put back. The branch's `reason` says that its start cannot be made whole, and it runs once that is back. `WeakSaves.ABranchOfASaveThatSeemsLostSaysSoAndRunsOnceTheDisksAreBack` |
| The code may disagree with Slurm's and S3's documents | None found, by reading. Of the states in `squeue`'s manual, the script takes nine for ended, and each other may run again or still has processes. As Amazon's guide asks, `InternalError` is retried and `SlowDown` waited out. An error within a 200 that ends an upload counts as an error |
