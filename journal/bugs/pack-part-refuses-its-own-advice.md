# A part of a pack was told to run again, and was then refused

**Found by.** A model that tested the operator's tools.

**How it showed.** An `archive` and a change of leader came between two parts. Part 2 said to run part 1 again, which then refused its
own folder. Part 2 next began a new pack, which did not fit the old part 1.

**Cause.** The advice was written for exports, whose parts overwrite.

**Fix.** For a pack it says to run all parts into empty folders.

**What lost.** A part that replaces its earlier self. It cannot know that the earlier pack is incomplete, and that pack may have the only
copy of some output.

**Test.** `Transfers.OnlyAPacksLatePartAsksForEmptyFolders`.

**Cost.** None.
