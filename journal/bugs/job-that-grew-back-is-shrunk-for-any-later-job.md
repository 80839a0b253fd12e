# A job that had grown back was shrunk for any later job

**Found by.** A model that tested the fixes of saves and rebuilds.

**How it showed.** It was halved for a job that was submitted to an empty queue.

**Cause.** `own_workers` fell with a loss of machines, and the debt outlasted the jobs that waited.

**Fix.** A loss does not lower it, and growth becomes its own once no job waits.

**Test.** `Standing.AJobThatGrewBackAfterALossKeepsItsWorkers` and `AJobThatGrewOwesNothingOnceTheQueueHasBeenEmpty`.

**Cost.** None.
