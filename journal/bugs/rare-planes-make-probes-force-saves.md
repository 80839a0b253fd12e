# Rare planes made the probes force saves

**Found by.** A model that tested 0.3.0.

**How it showed.** With 1,000 probes beside 31 rare planes, the whole field was saved every 65 steps, for 1 MB of records.

**Cause.** Each plane and the probes had an equal share of a worker's 64 MB, and every worker was charged for all the probes.

**Fix.** A save is forced when some rank holds 64 MB in all. Every rank can tell that from the layout and the counts, with no message.

**Test.** `Observers.AskForNoSaveWhileRarePlanesLeaveTheBufferToTheProbes`.
