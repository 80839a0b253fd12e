# A drain after uneven growth fills the disks

**Found by.** A model that tested the latest fixes to saves. It came with the fix for [a drain that cost a rack](a-drain-after-growth-costs-a-rack.md); 0.4.0 does not have it.

**How it showed.** Six racks of two, with disks 45% full, got three more workers in one rack. Two others were drained. Nearly every disk that stayed reached 95 to 99%,
and a running job could not save for 40 to 100 s.

**Cause.** A repair took a worker's room for spare if its last report showed any. It counted nothing that was on its way there, so all shards were coded anew at once,
and again for each further `drain`.

**Fix.** Repairs count the bytes that are on their way, and a dataset gets a new code only if all of it fits. See [the goal and the planner](../goal-and-planner.md).

An earlier one was tried, in the simulation only. The repairer charged each holder for new codes that were in flight or under 5 s old, and a fully protected shard
waited for the next reports if those might have used up the spare room. With the attempt for [the lost rack](a-drain-that-fills-disks-past-half-costs-a-rack.md), the test's
fullest disk came to 71% of its room, for 173% (the model's disks take more than they have). The workers stayed `draining` with a reason, and both racks were kept.

It was left out because a shard that waits is planned again each second. The test took 3.5 s for 0.1, and the one with 37 workers was stopped after nine minutes.
Planning has to become cheaper first, and a shard that waits should not be planned at all.

**Test.** `FillingDrains.DisksThatWereUnderHalfFullKeepRoomForSaves`.
