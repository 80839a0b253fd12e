# Small racks fill, and stop a job that fits

**Found by.** A model that tested the fixes for racks.

**How it showed.** With racks of 7, 7, 2, 2, 2 and 2, saves stopped with no fault. After an upgrade, repairs took such disks from 58 to 84%. 0.4.0 did neither.

**Cause.** To gain a second rack, placement gives a worker up to twice its share, whatever its room.

**Fix.** Shares are even again, as in 0.4.0. More is taken only to keep a rack that the job has had, and only in [spare room](../spare-room.md).
On 22 real workers with 1.1 times the planned disk, the job had stood at step 12 of 30. It now ends, and the fullest disk holds 2.7 shards for 5.9.

**Test.** `Placement.SmallRacksHoldAboutTheirShare`, `SpareRoom.SmallRacksHoldAboutTheirShare` and `WithoutAnySavesHaveEvenSharesAndTheSaferOneStaysUntilThereIsSome`.

**Cost.** A new job on such racks survives one of them, as under 0.4.0.
