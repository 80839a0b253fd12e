# A last save waited for room if every disk was full

**Found by.** A third model that tried to break the rewritten fallback on real clusters, as a lead. It was reproduced later.

**How it showed.** Four workers had disks of 30 MB, and one was down. Two saves with three whole copies each do not fit on
those. The job's last save had all its shards, but its copies were refused for as long as it was watched, 90 s. `status`
named the full disk, and nothing was lost. With a probe the same job finished in 12 s. In the simulation, a `pause` gave up
the unsaved steps.

**Cause.** When every worker is full, `update_storage` keeps them all as holders. So the save was never tried with fewer
copies, though it could commit so and keep the one before as its fallback.

**Fix.** A required save whose shards are written, and that has had its usual wait for room, leaves out the full disks
once all have been full for 5 s more. It commits as any weak save does, so the safer one stays as a fallback, and its
copies are made when there is room. On real workers with full disks, the end of a job and a `pause` each took 10 s, and
protection was back 2 s after the room.

| Not chosen, by reasoning | Why |
| --- | --- |
| Leave full disks out of the cluster's list of holders | When room returns to all, the first shard to be written would commit alone, before the others had said so. Uploads and repairs use that list too |
| Do the same for routine saves | One would take the only room that the job's last save has |

**Test.** `WeakSavesEitherWay.ANeededOneCommitsIfOnlyItsOwnShardsFitAndTheSafeOneIsKept`, for a job's end and a `pause`.

**Cost.** If room returns between 10 s and 10 minutes after such a save began, the save is weak until it has been repaired,
where it used to hold up the job.
