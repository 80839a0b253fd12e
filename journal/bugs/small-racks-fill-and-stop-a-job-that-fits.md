# Small racks fill, and stop a job that fits

**Found by.** A model that tested the fixes for racks.

**How it showed.** With racks of 7, 7, 2, 2, 2 and 2, saves stopped with no fault. After an upgrade, repairs took such disks from 58 to 84%. 0.4.0 did neither.

**Cause.** To gain a second rack, placement gives a worker up to twice its share, whatever its room.

**Fix.** None has been tried.

**Test.** `WideCode.KnownIssueSmallRacksHoldAboutTheirShare`, for saves only.
