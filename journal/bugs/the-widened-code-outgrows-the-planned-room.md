# The widened code outgrew the planned room

**Found by.** The model that made placement know of room, on 25 real workers with 1.03 times the planned disk. It was never released.

**How it showed.** With racks of 10, 8 and 7 and one worker off, the disks filled in two runs of four, and the job ended with a save that survived no loss. 0.4.0 did that in none of four.

**Cause.** A job is admitted with room for two saves of 15 + 5 fragments. With under 15 workers outside a rack, they have 8 + 5, which take an eighth more. So one disk
that was full for a moment made the save larger, and that filled the others.

**Fix.** Where a member lacks room for three saves, that code has as many data fragments as the workers allow, less one. Without that one, each reboot would have it coded anew.

**Test.** `SpareRoom.OnTightDisksSavesSurviveSixWorkersInAboutTheRoomThatWasPlanned`.

**Cost.** Two racks of 12 still store 2.45 times a save, where 0.4.0 stored 2.25 and survived three workers, not six.
