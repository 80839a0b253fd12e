# A finished job's fallback takes other jobs' room

**Found by.** The model that made placement know of room, by reading.

**How it showed.** In simulation, a job ended while a worker was off, and kept a fallback for its second rack. Another job then stayed queued for want of that room.

**Cause.** A fallback is given up only when its own job's saves lack room.

**Fix.** The queue would otherwise give up one user's protection on a guess. So it fits the waiting job again as if those files were gone, and
[deletes them only if it then fits](../goal-and-planner.md#eviction).

**Test.** `SpareRoom.NoJobWaitsForRoomThatOnlyAnothersSecondRackTakes`.
