# A branch never got its start from the kept copy

**Found by.** A model that tested the operator's tools.

**How it showed.** The save was fetched over and over, and the branch waited for good.

**Cause.** Only snapshots, records and the last save were mended under their own ids. A branch's start came back as an upload that
nobody used.

**Fix.** A save from which another job starts is mended under its own id too.

**Test.** `KeptCopies.ABranchsStartIsFetchedThoughItsParentHasSavedSince`.

**Cost.** None.
