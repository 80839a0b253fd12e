# One absent worker stopped a large job's saves

**Found by.** A model that checked protection against the files on real workers' disks. It was never released.

**How it showed.** On 12 workers in six racks, with room for two saves, a job could not save or finish while one idle worker was down.

**Cause.** The save that survived two racks stayed as a fallback, and was not given up for room.

**Fix.** When a save has found no room, a fallback counts for one rack at most. The log says that it was let go.

That came too late in two cases, both shown on real workers with 1.03 times the planned disk. An extended job has no save that could fail, and stayed
queued for ten minutes. And a job with probes, whose saves are required, filled every disk, and then committed saves that survived no loss at all. So the
fallback now goes at once when a job cannot start, and at a commit that leaves one of the job's disks without room for two more saves.

**Test.** `WideCode.NoSaveWaitsForRoomThatOnlyASecondRackTakes`, `SpareRoom.NoExtendedJobWaitsForRoomThatOnlyASecondRackTakes` and
`AFallbackForASecondRackGoesBeforeASaveFillsTheDisks`.

**Cost.** Such a job survives one rack until the worker returns.
