# A save that is placed again and again fills the disks

**Found by.** The model that made placement know of room, on 25 real workers with 1.03 times the planned disk, and a save every three steps.

**How it showed.** The job's last save survived no loss, in seven runs of ten. The one before it stayed as a fallback, with a warning. 0.4.0 ended with a weaker save in one of four.

**Cause.** The last save was written before the last but two had been deleted, so every disk was full for a moment. They reported room one by one, and the save was placed
on those few, in one code after another. The fragments of each earlier code stay, and filled the disks for good.

A second fault kept that going. An owner reports a refusal until its next try has ended, so a disk that had just said that it had room
was accused again, and shunned for a minute.

It was taken for a regression, and is none. With a file that fills all 25 disks for 2 to 4 s during a pause, 0.4.0 ended with a save that survived
0 or 1 workers in two runs of two. So did the code before the fix, with up to 13 codes on the disks.

**Fix.** Where the remaining holders lack room for their fragments and two more saves, a job keeps its placements until the disks have been
quiet for 5 s. If the fragments alone would not fit, it keeps them for 20 s, which is also the longest wait. A disk that has just changed is not accused.

A leaner code did not help. Deleting the abandoned fragments was not built: a holder cannot tell which placement will commit.

**Test.** `SpareRoom.TightDisksThatAllFillForAMomentGetASaveInOneCode`, `Room.ADiskThatHasRoomAgainIsNotShunnedForWhatItRefused`.

**Cost.** On tight disks, a save that meets a disk which stays full is 5 to 20 s later.

**Later.** Disks that kept changing for longer than the wait still got several codes, in two real runs of two. The wait now lasts up to 60 s while they do
(`SpareRoom.TightDisksThatEmptySlowlyGetASaveInOneCode`), and [a save keeps its code](../goal-and-planner.md#a-save-keeps-its-code) where another worker can take a lost place.
A wait with no bound would stop the saves of a job whose fragments only seem not to fit.
