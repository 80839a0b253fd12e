# A drain beside full disks gave up a rack

**Found by.** A model that tested saves and repair from outside.

**How it showed.** One worker of a rack whose disks were full was `drained` within a second, and the save then lay in
the other rack alone.

**Cause.** The present placement was measured as if the drained worker had already gone, and one more worker ranked
above a rack.

**Fix.** Protection is compared part by part, by one partial order. A copy leaves a drained worker only if the result is
no weaker, in workers and in racks, than what there is with that copy counted.

**Test.** `Drains.NoneCostsAFinishedJobAWorkerOrItsRack`, `Room.ADrainWaitsForRoomRatherThanGiveUpTheCopiesOnFullDisks`
and `Placement.NoNumberOfWorkersMakesUpForARack`.

**Cost.** The drain waits for room.
