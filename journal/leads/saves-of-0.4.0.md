# Leads and known issues about the saves of 0.4.0

Those that were bugs with one cause have their own files in [bugs](../bugs).

| Lead | Outcome |
| --- | --- |
| A rebuild that only waits its turn advises a branch | True, and fixed. `WeakSaves.ARebuildThatOnlyWaitsItsTurnAdvisesNoBranch` |
| `export` failed with "too few sound copies", and the save was whole 4 s later | Not reproduced on real workers. By reading, it failed for good while strays were being adopted, or a repair was being recorded. It is now told to wait. `FormerHolders.AReaderIsToldToWaitWhileTheirFilesAreBeingLookedAt` |
| `protection` showed -1 while many damaged copies were mended | Left so. A copy with any damage does not count, though its other pieces can be read. That understates, and deletes nothing |
| Under a churn of ephemeral workers, over a hundred datasets of records remained | Not reproduced: `Joins.KeepUpWithAChurnOfEphemeralWorkers`, in simulation, after the fix of [steady arrivals](../bugs/arrivals-keep-weak-data-weak.md). That bug kept a fallback, and so may have been the cause |
| Nothing is joined while a fallback is kept | Left so at first, and then [fixed](../bugs/nothing-is-joined-while-a-rack-is-off.md) |
| One rack's outage lowers "2 racks of 5" to 1 for good | True, and [fixed](../bugs/weaker-save-replaces-one-that-survived-two-racks.md) |
| A raised `min_workers` holds only from the next save | No fix is possible. Shown steps need their layout, which cannot use more workers than it has pencils |
| `cluster down` does not save first | Left so at first, and then [fixed](../bugs/cluster-down-does-not-save.md) |
| With all links full, a sound machine is named | Open, with no new try. Its measurements are those of a slow link until the job has left it |
| Replaced copies take room until their dataset goes | Left so at first, and then [fixed](../bugs/replaced-copies-keep-their-room.md) |
| Joined planes were not split after a restore | Reproduced, and [fixed](../bugs/joined-planes-are-never-split.md) |
| `node remove` ignores files without a manifest | True, and [fixed](../bugs/node-remove-does-not-wait-for-a-second-rack.md) |
