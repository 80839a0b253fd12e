# An unpacked job's save was listed as a snapshot

**Found by.** A model that read the code of unpacking. The simulation then showed it.

**How it showed.** A busy leader crashed as an unpacking ended. The job had a snapshot at the step of its save, which it had never
taken.

**Cause.** A pack's datasets are all kept while they arrive. The job's record and the save's, which is then kept no longer, were
written separately, and a full batch could end between them.

**Fix.** They are written in one batch.

**Test.** `Unpacking.ItsSaveIsNoSnapshotThoughABusyLeaderCrashesAsItEnds`.

**Cost.** None.
