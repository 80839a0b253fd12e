# A start file filled the smaller disks

**Found by.** A model that tested the fixes to orders, uploads, holds and packs from outside.

**How it showed.** With three disks of 100 MB and one of 1,500 MB, a start field of 300 MB was accepted. It filled the
small disks, and another user's job saved no more.

**Cause.** The check of room added up the disks, but slabs and fragments go round the workers evenly.

**Fix.** Each worker counts for no more than one copy of the data, and no more than the fullest disk with a running rank
can spare after its next save. The shares are taken to be even, which racks of unequal size make only roughly true.

**Test.** `OneThatWouldFillTheDiskOfARunningJobIsRefusedWhateverRoomOthersHave` in `tests/unit/leader/uploads_test.cpp`.

**Cost.** One nearly full disk under a running job can have a start field or pack refused, though others have room.
