# A check that could not read a shard vouched for its fragments

**Found by.** The model that added the checks of fragments, which left it as a known issue.

**How it showed.** With too few copies in reach, a wrongly computed fragment was reported as sound. That cleared any mark on it,
and counted as its weekly check.

**Cause.** A holder can tell only that its file is as it was written.

**Fix.** Such a check reports its fragments as `unverified`. They count as present, but no mark is cleared and no stray is
adopted. If the shard is not lost, the check stays owed, and another worker runs it.

**Test.** `WrongFragments.ACheckThatCannotReadTheShardVouchesForNoFragment`. The simulated workers now answer in the same way.

**Cost.** None. While a shard is lost, nothing can tell whether its parity is right.
