# A drain gave up the save that survived two racks

**Found by.** A model that tested clusters of several racks.

**How it showed.** One of 25 workers in five racks was drained while its disk was full, or while the job was paused. The next save survived one rack, and the one that survived two was deleted.

**Cause.** The rule for fallbacks counted a drained worker only if the job's last save was on it.

**Fix.** For racks beyond the first, it counts every drained worker that is up, as repairs and joins do. Without [spare room](../spare-room.md), new saves survive only one rack, and the fallback goes once that worker is stopped.

**Test.** `WideCode.ASaveThatSurvivesTwoRacksStaysWhileTheWorkerThatTheyHangOnIsDrained`.

**Cost.** The disk space of that fallback, which is given up if saves lack room.
