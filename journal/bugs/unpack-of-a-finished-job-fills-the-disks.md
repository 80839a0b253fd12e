# Unpacking a finished job filled the disks

**Found by.** A model that tested exports and packs from outside.

**How it showed.** A pack of 109 MB filled two disks of 60 MB, and another job stopped saving.

**Cause.** Only a job that would run was weighed, and only for its future saves.

**Fix.** A pack is admitted as an upload is: whole before its job is made, and again dataset by dataset.

**Test.** `AFinishedJobThatCannotFitIsRefusedAndLeavesNothing` in `tests/unit/leader/uploads_test.cpp`.

**Cost.** None.
