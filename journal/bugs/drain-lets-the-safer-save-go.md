# A drain that had only begun let the safer save go

**Found by.** The leader's simulation, at seed 6010562.

**How it showed.** Of four workers, one was down, and two were up and being drained. A fallback that survived three losses gave
way to a save that survived two. Nothing was lost.

**Cause.** No more is asked of a new save than the listed workers could give. A worker left that count as soon as its drain was
ordered, though it goes on holding saves, and stays `draining`, for as long as they would be weaker without it.

**Fix.** While such a worker is up, it counts for each job whose last save has a copy on it. Counting all that are up was
not chosen: one that has been emptied gets no more copies, so what was asked could never be given.

**Test.** `WeakSaves.TheSafeOneIsKeptWhileSomeWorkersAreDownAndOthersDraining`, and the seed in
`DiskSchedule.ADrainedWorkerIsNotNeededAgain`. It has not been tried on real workers.

**Cost.** A small cluster that is being drained keeps a fallback, and its disk space, until the workers that are down return or
are removed, or the drained ones stop.
