# A second export split one whose part was at work

**Found by.** A model that tested the fixes to orders, uploads, holds and packs from outside.

**How it showed.** While part 1 of 2 was being written to one folder, its user exported both parts to another. Part 2
of the first then got a later save. All four exited 0.

**Cause.** The leader knew a folder only once a part in it was done.

**Fix.** The transfer's record lists the parts at work, with their folders and saves, until each is released or has been
silent for a minute. A part is refused if another is writing a different save to its folder. A first version kept that
list in memory, which a change of leader would have emptied.

**Test.** `NeitherTheyNorAnotherExportSplitAFolderWhosePartIsAtWork` in `tests/unit/leader/late_tries_test.cpp`.

**Cost.** Such a part exits 3, and the export must be run again. A killed part counts as at work for a minute, or until
it is run again.
