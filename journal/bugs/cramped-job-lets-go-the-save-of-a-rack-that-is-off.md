# A lack of room let go the save of a rack that was off

**Found by.** A model that checked a record of clients' requests under faults.

**How it showed.** One of two racks was off, with all of the job's fallback. The other's disks were nearly full for some seconds
during a `pause`, and the fallback was let go. That rack then lost its disks. The first returned and deleted its copies, and the job
had no save left.

**Cause.** `make_room_for_saves` asked the manifest whether the workers that were down could give the fallback. A repair had coded it
anew on the others, and left those out. It also deleted a fallback that took no room on any full disk. So the first worker of that
rack to return lost its copies, and the rest had too few.

**Fix.** While any worker is down, a fallback that has been safer than it is on those that are up is set aside, and not let go. Repair
finds its copies when they return. A fallback gives way only if a worker that lacks room has files of it. The lists of files of the
workers that are down were not used, since a new leader does not have them.

**Test.** `RackIsOff.AFallbackThatWasRepairedWithoutItStaysThereThoughSavesLackRoom`, with and without a worker that returns early. The
first cause was also shown on real workers, and the second only in the simulation.

**Cost.** A fallback may stay listed, with its warning, although the workers that are down cannot give all of it. It takes no room on
the others, and goes once a later save is as safe. [The leads](../leads/saves.md#fallbacks) have what is left.
