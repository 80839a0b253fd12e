# A stopping worker's time was spent waiting for spares

**Found by.** A model that tested the cluster's core from outside.

**How it showed.** Two spares could not reach a member. After SIGTERM to another member, the leader waited 46 s for the
first spare and then tried the second. The worker ended at 80 s, and the job lost all its steps.

**Cause.** A takeover had no deadline that heeded a predecessor which was about to end.

**Fix.** Once a member has been leaving for 20 s, a takeover that is not ready is called off, and the job saves and
stops.

**Test.** `OrderlyStop.AJobSavesInTimeThoughNoSpareGetsReady`.

**Cost.** A job whose spare needs over 20 s to get ready moves by way of a save.
