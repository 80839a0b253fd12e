# A sole survivor gave way to records that a restore had abandoned

**Found by.** A model that tested the fixes for restored and moved coordinators.

**How it showed.** Two coordinators and the workers were restored while the third was off. One of the two then lost its disk, and the other was
made the sole survivor. It set its records aside for the third's, and the cluster advised `--delete-saves`. No release was seen to do this.

**Cause.** Since [an earlier fix](newer-folder-is-refused-after-keep-saves.md), a disk that a restore had left behind prevailed over any doubted
disk. But a sole survivor is doubted before workers have said anything. Ages were also compared across the two histories, so an abandoned one
that had run for longer would have prevailed even without that rule.

**Fix.** `disk.json` notes whether a doubt began with the workers' verdict. Only then does a disk that was left behind prevail, whatever the ages.
A survivor that workers then refute does not count, since it may lack only its own history's last commits.
The first try still let the abandoned disk and the survivor count as a majority against the emptied one.

**Test.** `test_a_sole_survivor_does_not_give_way_to_one_that_missed_the_restore`, and `Disk.OneThatARestoreLeftBehindPrevailsOnlyOverOverruledDisks`.

**Cost and limit.** One more field. A verdict does not say which history the workers saw. So, by the code, a majority of abandoned disks
prevails over a survivor, which was not run. [A second restore](abandoned-fork-prevails-after-a-second-restore.md) is mended.
