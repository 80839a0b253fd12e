# After a restore, output on workers that were off was taken for archived

**Found by.** A model, by reading the rule for joined records. The same for snapshots came out while it was being mended.

**How it showed.** A repair replaced the owner of a job's first records, they were joined on other workers, and older records of the
coordinators were restored while those workers were off. The planes and probes were dropped, and the join was deleted when its
holders returned. A snapshot went likewise if its copies had moved, and the old holders' files had vanished.

**Cause.** That the named holders lacked a dataset counted as proof that it had been archived.

**Fix.** Only [a receipt](../receipts.md) does.

**Test.** `SplitsOfAbsentJoins.AreAwaitedThoughARepairHasReplacedTheFirstOwner` and `ArchivedSince.IsNotWhatHasMovedToWorkersThatAreOff`,
which both failed before. `IsGivenUpOnceAllThatLackItAreCalling` expected the wrong inference, for files that had vanished without
any `archive`. It now expects the snapshot to stay, as `IsNotWhatHasMerelyVanishedFromEveryDisk`.

**Cost.** One small file is written on each holder for each `forget`.
