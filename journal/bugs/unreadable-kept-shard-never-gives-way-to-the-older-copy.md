# An unreadable kept shard never gave way to the older copy

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** A job waited without end for a shard that gave EIO.

**Cause.** The same as [for an absent target](absent-target-keeps-a-lost-save-from-being-rebuilt.md).

**Fix.** The same. Calling a repeated read error damage would have dropped a generation that may be sound.

**Test.** `KeptCopies.AGenerationThatCannotBeReadGivesWayToTheOneBefore`.

**Cost.** None.
