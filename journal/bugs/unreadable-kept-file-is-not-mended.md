# A kept file that gave EIO was never mended, and stopped `unpack`

**Found by.** A model that tested kept copies.

**Cause.** Only missing files and wrong checksums counted as damage. Also, only the leader's memory knew of a scrub, or of what it had found.

**Fix.** A read error counts as damage, except in a cluster's own fetch, which has nothing to mend it from and so tries again.
A job's record owes a scrub until that has ended and its findings are mended.

**Tests.** `test_a_file_that_cannot_be_read_counts_as_damaged`, `AScrubIsBegunAgainByEachNewLeaderUntilOneEnds`.
