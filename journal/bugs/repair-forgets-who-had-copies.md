# A repair forgot the workers that it had left out

**Found by.** A model, with real processes.

**How it showed.** A save's owner was off, and a repair replaced it in the manifest. When the repaired copies were lost,
the leader took the save for gone, and made it again with another build: a finished job's field changed. In the same
state, `status` named only the wiped workers, and `node remove` let the others go.

**Cause.** Only the disks knew of copies that no manifest named, and a disk that is off cannot be asked.

**Fix.** A dataset's record lists its `former_holders`. A worker leaves that list when it reports no file of the dataset,
comes back with another disk, or is removed. A record of an earlier release starts with every worker that is down.
Names are enough, since the files are listed and checked when they are needed, and one name serves all shards.

**Test.** `FormerHolders.*`, and `WeakSaves.ASaveThatARepairLeftOnAWorkerThatIsOffIsAwaitedAndKeepsItsBits`.

**Cost.** A name for each such worker in the record.
