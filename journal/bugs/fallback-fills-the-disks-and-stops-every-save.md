# A fallback took the room of every later save

**Found by.** A model that read the new fallback, and tried to break it on real clusters.

**How it showed.** On four workers whose disks held 3.3 saves, an idle worker died. One weaker save committed, and every
later one failed for lack of room. My fix had caused this.

**Cause.** A job is admitted with room for two saves, and the fallback is a third.

**Fix.** When a save finds no room, a fallback that is no safer on the workers that are up is let go, and no such one is
kept again until a save is fully protected. Admitting jobs only with room for three would have refused some that run today.

At first any failed write did that, and the simulation lost protection to it on read-only disks. Now it takes a disk that
copies have filled, which is told by the reserve that they leave.

**Test.** `WeakSaves.AFallbackThatIsNoSaferHereGivesWayToSavesThatLackRoom`.

**Cost.** On disks so tight, the copies on workers that are down are given up. A fallback that is safer on those that
are up stays, and saves then wait for room.
