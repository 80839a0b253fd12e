# A job that once was larger kept what it grew onto

**Found by.** A model that tested the fixes of saves and rebuilds.

**How it showed.** After a resize down and up, the head of the queue waited for its end.

**Cause.** `own_workers` was carried through the resize to fewer.

**Fix.** It is capped at what the job asks for.

**Test.** `Standing.AJobThatWasResizedDownHasNoRightToItsFormerWorkers`.

**Cost.** None.
