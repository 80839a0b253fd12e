# Silent losses 15 s apart stopped all repair

**Found by.** A model that cut off one of 24 real workers every 15 s, and added a fresh one for each.

**How it showed.** A finished job's `protection` fell from 6 to 0, though a repair of its save takes under a second. With crashes at the same times, which close their connections, it did not.

**Cause.** A repair begins 22 s after a silent loss, and calls every holder of its shard. By then the next had vanished, but was not yet given up. The task waited up to 20 s for it,
and was cancelled when that holder was given up in turn. The simulation missed it, since its repairs failed at once on a machine that was off.

**Fix.** A worker whose heartbeat is 2 s overdue is left out of new tasks, though its copies still count. A small task that names one is planned again at once.
A large one runs on if the worker fell silent after it was called. Cancelling those too would have starved any repair that takes longer than the gap between losses.

A shorter patience in the worker was not built. Its verdict puts the holder's copies in doubt and marks it unfit for a minute, which a pause of 3 s does not deserve.

**Test.** `Repair.SilentLossesFifteenSecondsApartCostAtMostTwoWorkers` tries gaps from 13 to 23 s, and lost the save at those up to 15.25 s. `ALongOneOutlastsTheHoldersThatVanishMeanwhile`.
With real workers, `protection` was 5 after each of twelve losses.

**Cost.** A shard that needs a repair while its owner pauses for 3 s gets a new owner. A holder whose heartbeats arrive, but whose storage port is silent, still costs a task 20 s.
