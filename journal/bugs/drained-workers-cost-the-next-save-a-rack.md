# Drained workers cost the next save a rack

**Found by.** A model that tested the operator's tools. 0.4.0 loses the rack at the drain.

**How it showed.** Two of five racks of eight were `drained`, and `status` still showed two racks. Once they were off, the next save survived one, and its fallback went.

**Cause.** Repairs keep the racks of data at rest with any count of data fragments, such as 5 + 5 or 7 + 2. New saves never had under eight, so the workers that
stayed seemed unable to give the rack.

**Fix.** New saves take fewer data fragments too, where nothing else keeps the racks that the job has had, and only in [spare room](../spare-room.md).
Repairs regain such racks likewise, or a paused job would keep its fallback for good. Holding the workers at `draining` instead was not built: one paused job would
block the drain for ever, and a finished one that is extended would still lose the rack.

**Test.** `SpareRoom.SavesAfterADrainHaveFewerDataFragmentsIfTheSecondRackTakesThat`, `SpareRoom.ASaveAtRestRegainsItsSecondRackOnceALostWorkerIsRemoved`.

**Cost.** On three racks, such a job stores three times its save, for 2.33, and sends half as much again.
