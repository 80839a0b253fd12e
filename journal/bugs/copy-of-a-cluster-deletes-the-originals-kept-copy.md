# A copy of a cluster deleted its original's kept copy

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** After a restore drill, the original showed a generation that had gone, and lost the job with its disks.

**Cause.** The copy kept each job's place, though its leader knew that its folders were copies.

**Fix.** Such a leader gives every job a new place, and only reads the old. After any other cold start, each place is looked at,
so that old records do not show what has gone.

**Later.** [A copy that cannot know that it is one](snapshot-of-a-cluster-replaces-the-originals-kept-copy.md).

**Test.** `KeptCopies.ACopyOfTheClusterBeginsAPlaceOfItsOwn` and `RecordsThatMayBeOldHaveEachPlaceLookedAt`.

**Cost.** A copied cluster copies every job afresh.
