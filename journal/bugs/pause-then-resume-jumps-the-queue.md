# A pause and a resume jumped the queue

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** A job that was resumed while it caught up never made way for the head.

**Cause.** An attempt that only catches up for a pause starts outside the queue, and owes nobody.

**Fix.** Such an attempt is marked, and yields if it is resumed. Starting it as one that yields would have stopped it before it
had caught up.

**Test.** `Standing.AJobThatIsResumedWhileItCatchesUpForAPauseTakesItsTurn`.

**Cost.** An optional field in the attempt's record.
