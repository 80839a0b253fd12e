# The widened code outgrew the planned room

**Found by.** The model that made placement know of room, on 25 real workers with 1.03 times the planned disk. It was never released.

**How it showed.** With racks of 10, 8 and 7, one worker of the smallest went off. The disks filled, and no save was made in the next minute. 0.4.0 made one
that survived three workers. With the fix there were two, which survived six. That is one run each, on a loaded machine.

**Cause.** A job is admitted with room for two saves of 15 + 5 fragments. With under 15 workers outside a rack, they have 8 + 5, which take an eighth more.
This was first taken for the cause of [another bug](a-save-that-is-placed-again-fills-the-disks.md) too, and is not.

**Fix.** Where a member lacks room for three saves, that code has as many data fragments as the workers allow, less one. Without that one, each reboot would have it coded anew.

**Test.** `SpareRoom.OnTightDisksSavesSurviveSixWorkersInAboutTheRoomThatWasPlanned`.

**Cost.** Two racks of 12 still store 2.45 times a save, where 0.4.0 stored 2.25 and survived three workers, not six.
