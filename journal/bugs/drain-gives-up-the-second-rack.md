# A drain gave up the second rack

**Found by.** A model that checked protection against the files on real workers' disks.

**How it showed.** One of 25 workers in five racks was shown as drained, and the loss of two racks then destroyed a job that had survived it.

**Cause.** What repairs, saves and joins had to keep was reckoned without the drained worker, so the drain itself lowered it.

**Fix.** Racks are reckoned with the drained workers that are still up, unless the drain makes a large cluster small. A job that went on afterwards
still lost the rack, and its joins stopped. Its saves and joins now keep it in [spare room](../spare-room.md).

**Test.** `WideCode.ADrainCostsNoSecondRack`, `SpareRoom.AJobThatGoesOnAfterADrainKeepsItsSecondRack` and `JoinsGoOnAndKeepTheirSecondRackAfterADrain`.

**Cost.** Where a rack hangs on the worker, data is coded as 8 + 5. If disks lack the room for that, the worker stays `draining`.
