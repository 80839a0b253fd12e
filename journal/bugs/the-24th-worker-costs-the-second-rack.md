# The 24th worker costs the second rack

**Found by.** A model that tested the fixes for racks.

**How it showed.** With racks of 5, 4, 4, 4, 3 and 3, one more worker made a save that survived one rack replace one that survived two.

**Cause.** The wide code's protection is taken for the best that is possible.

**Fix.** A job's saves keep the racks that it has had, with 8 + 5 fragments if they must, in [spare room](../spare-room.md). Even shares on
those 23 workers survive only one rack, so the test has other racks.

**Test.** `SpareRoom.TheTwentyFourthWorkerCostsNoRack`.

**Cost.** Such a job may store 2.63 times its save, for 2.33.
