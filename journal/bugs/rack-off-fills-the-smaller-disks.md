# A rack that is off fills the smaller disks

**Found by.** A model that tested the fixes for racks.

**How it showed.** Repairs took them to 98%, where 0.4.0 took them to 72%.

**Cause.** Only a majority of the disks is asked for room before data is coded anew.

**Fix.** Each disk that gets a fragment of the new code must have [spare room](../spare-room.md), unless full protection hangs on it.

**Test.** `SpareRoom.NothingIsCodedAnewOntoTheDisksWithoutSpareRoom`.

**Cost.** With under 13 such disks, the data survives fewer than six workers until the rack is back.
