# A finished job's fallback takes other jobs' room

**Found by.** The model that made placement know of room, by reading.

**How it showed.** In simulation, a job ended while a worker was off, and kept a fallback for its second rack. Another job then stayed queued for want of that room.

**Cause.** A fallback is given up only when its own job's saves lack room.

**Fix.** None. The queue would have to know that deleting it lets the other job fit, or it would give up one user's protection on a guess.

**Test.** `SpareRoom.KnownIssueNoJobWaitsForRoomThatOnlyAnothersSecondRackTakes`, which is expected to fail.
