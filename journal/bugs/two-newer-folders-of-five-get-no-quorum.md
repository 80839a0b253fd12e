# Two newer folders among five got no quorum after a move

**Found by.** Seed 17 of `test_seeded_recoveries.py`, one of the first 60.

**How it showed.** Two had the newest records, one a backup, and two nothing. All had moved. No command was ever answered.

**Cause.** One of the two became a sole survivor, but would not go on alone beside another with records. By reading, it was also chosen by
its name, though it might have been down for long.

**Fix.** It goes on once the others with records are stuck too, and are no majority. It is the one that has seen the latest vouched ages.

**Test.** That seed, and `Disk.OfTwoNewerDisksThatAreNoMajorityTheLatestPrevails`.

**Cost.** None.
