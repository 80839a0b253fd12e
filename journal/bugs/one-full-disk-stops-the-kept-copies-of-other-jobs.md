# One full disk stopped the kept copies of other jobs

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** Every copy that outlasted a save was given up, for a disk that held nothing of it.

**Cause.** Lack of room anywhere ended all such copies.

**Fix.** A copy gives way only if its save lies on a worker that lacks room.

**Test.** `KeptCopies.AFullDiskThatHasNothingOfItsSaveDoesNotEndACopy`.

**Cost.** None.
