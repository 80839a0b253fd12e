# A drain after uneven growth fills the disks

**Found by.** A model that tested the latest fixes to saves. It came with the fix for [a drain that cost a rack](a-drain-after-growth-costs-a-rack.md); 0.4.0 does not have it.

**How it showed.** Six racks of two, with disks 45% full, got three more workers in one rack. Two others were drained. Nearly every disk that stayed reached 95 to 99%,
and a running job could not save for 40 to 100 s.

**Cause.** A repair took a worker's room for spare if its last report showed any. It counted nothing that was on its way there, so all shards were coded anew at once,
and again for each further `drain`.

**Fix.** None yet.

**Test.** `FillingDrains.KnownIssueDisksThatWereUnderHalfFullKeepRoomForSaves`.
