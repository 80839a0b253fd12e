# One absent worker stopped a large job's saves

**Found by.** A model that checked protection against the files on real workers' disks. It was never released.

**How it showed.** On 12 workers in six racks, with room for two saves, a job could not save or finish while one idle worker was down.

**Cause.** The save that survived two racks stayed as a fallback, and was not given up for room.

**Fix.** When a save has found no room, a fallback counts for one rack at most. The log says that it was let go.

**Test.** `WideCode.NoSaveWaitsForRoomThatOnlyASecondRackTakes`.

**Cost.** Such a job survives one rack until the worker returns.
