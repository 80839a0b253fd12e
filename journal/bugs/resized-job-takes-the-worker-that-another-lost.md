# A resized job took the worker that another had lost

**Found by.** A model that gave the queue random orders and faults.

**How it showed.** A rebooted worker went to an older job that had asked for more, and the job that had lost it stayed shrunk.

**Cause.** Running jobs grew in the order of their ids.

**Fix.** A job that has all its own workers leaves as many idle ones as other running jobs have lost.

**Test.** `Growth.AWorkerThatReturnsGoesToTheJobThatLostItAndNotToOneThatWasResized`.

**Cost.** A worker can stand idle while the job that lost one may not yet grow.
