# A drain that fills the disks past half costs the second rack

**Found by.** A model that tested the latest fixes to saves. 0.4.0 loses the rack too.

**How it showed.** Five racks of five, with disks 31% full, got twelve more workers in one rack. Two others were drained. All ten showed `drained`, and a finished job
survived one rack, not two, with no warning.

**Cause.** `asked_despite_drains` reckoned what the cluster gave before the drain with the room that is spare now. The drain's own fragments took the disks past half,
so the second rack was no longer asked for.

**Fix.** None yet.

**Test.** `FillingDrains.KnownIssueTheSecondRackIsKept`.
