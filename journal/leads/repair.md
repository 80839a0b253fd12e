# Leads about repair

All came from models that read the code of 78634f5, or saw something once while testing it.

| Lead | Outcome |
| --- | --- |
| A holder that hangs, or whose storage port is blocked, stops repair | A bug, with the cause of [the read-only disk](../bugs/read-only-disk-stops-all-repair.md). Its copy stops counting and is replaced. A hung owner held its repairs for ever, and now gives them up after 30 s. Tests: `CopiesOnAHungDiskAreReplaced`, `CopiesOnAHungDiskDoNotCountThoughNothingCanReplaceThem`, `test_a_shard_moves_from_an_owner_whose_disk_hangs` |
| A worker that restarts again and again holds up a repair | A bug. Each restart cancelled the repair of every shard that named the worker. Now it voids only that worker's verdict, and an owner that keeps failing is replaced. Test: `AWorkerThatKeepsRestartingHoldsUpNoOther` |
| Damage that is reported during a repair is erased | A bug. A repair's success cleared every mark of its shard. A copy that was reported meanwhile now keeps its mark, and is checked again. Test: `DamageThatIsReportedMeanwhileOutlastsItsVerdict` |
| Coverage is checked by counting cells | A bug, in the reader, the client and the API. Overlapping pieces made up for missing cells, which were left unread. All three use `cells_held`. Test: `CellsThatAreHeldTwiceDoNotMakeUpForOthers` |
| A worker makes its storage folder again after it has been moved or unmounted | A bug. It would have committed saves where no later start finds them. Test: `AFolderThatHasGoneIsNotMadeAgain` |
| Copies left by failed repairs fill disks | A failed repair now records what it wrote, and the next try uses it |
| Copies left by repeated drains fill disks | True, and not changed. They go only with their dataset, as the manual says. A disk keeps at most one file of each name, and a full disk takes no more. They are also [the last resort](../bugs/repair-forgets-sound-copies-of-a-rack-that-is-off.md) of a shard, and deleting one safely would need a rule that holds against a deposed leader and a restored backup. There was no time for that |
| Seed 50425 of the takeover schedules leaves a dataset a copy short, on 0.3.0 too | True only of workers that report no vanished files: those of 0.3.0, and those of the schedules. One lost all its files of a dataset at 49 s, and a repair sent it another shard's at 50 s, so its inventory never lacked the dataset. The job claimed 3 losses until the background check found the gap at 587 s. With the [report that workers now make](../bugs/purged-saves-still-count-as-protected.md), the same seed passes. The other schedules still make none. Test: `ALossThatARepairHidesFromTheInventoryIsMendedOnceReported` |
| 7158a28 changes nothing | The code that it changed is gone. `BesideFullAndLeavingNodesItGivesNothingUpAndEnds` covers full owners and their racks |
| A save's protection is recorded once a second, but a commit in between may already let an earlier fallback go for it. If a holder leaves in that second, and a repair then drops its name, the save could give way to a weaker one | [Fixed](../bugs/repaired-save-passes-for-a-weak-one.md) |
| The target of a repair that is called off may have its copy, and is not recorded as a holder. A new leader learns of the copy only when that worker calls | [Fixed](../bugs/called-off-repair-leaves-unknown-copies.md) |
