# Just after a start, a lost save was awaited for too long

**Found by.** A model that tested the core on real clusters.

**How it showed.** A job waited 95 s for the machines of its lost save, where half the time of a rebuild was 39 s.

**Cause.** The wait was reckoned from the latest time for a step. Just after a start, that is the first step's alone.

**Fix.** It is reckoned from the time for a step at the last save, which belongs to the steps that would be made again. A new leader
already began with that one.

**Test.** `WeakSaves.TheWaitForOneFollowsThePaceOfItsStepsAndNotThatOfASlowStartSince`, which waited 198 s for 50 before.

**Cost.** None.
