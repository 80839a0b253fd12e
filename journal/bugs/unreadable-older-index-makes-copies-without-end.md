# An unreadable older index had a job copied every second

**Found by.** A model that tested the fixes of kept copies and packs.

**How it showed.** If that generation's save was also a snapshot, a finished job got a generation and a line in its log each second.

**Cause.** Our own fix for read errors. What cannot be read is written again at once, if the cluster has it. The index was noted under its
save, which the cluster had. Writing that did not help, but succeeded, so nothing held the next try back.

**Fix.** What a copy has written again, and still cannot read, waits for the next interval.

**Test.** `KeptCopies.AnUnreadableIndexOfASnapshotIsTriedOnceInAnInterval`.

**Cost.** None.
