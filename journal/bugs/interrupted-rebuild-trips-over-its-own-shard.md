# An interrupted rebuild tripped over its own shard

**Found by.** A model that tested saves and rebuilds on real processes.

**How it showed.** After a power cut, every try failed with "File exists".

**Cause.** Each try writes under the lost dataset's id, and the file was made exclusively.

**Fix.** A leftover is replaced. Two relatives went with it: a task of the earlier try could have renamed the new, half-written
file into place, and a repair that failed deleted it.

**Test.** `Keeper.AShardCanBeWrittenAgainOverWhatAnEarlierTryLeft` and the two after it.

**Cost.** None.
