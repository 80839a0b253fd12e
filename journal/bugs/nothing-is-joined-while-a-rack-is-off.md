# Nothing was joined while a fallback was kept

**Found by.** A model that tested the core.

**How it showed.** About 90 saves left 90 datasets of planes and probes.

**Cause.** Joined records could not be computed again, so those after a fallback stayed apart.

**Fix.** They [now can be](records-joined-in-an-outage-cannot-be-rebuilt.md). No join spans a fallback, nor after one a snapshot, a break or a change
of layout or build, so its rebuild needs no more than its parts would. Records still stay apart while the fallback has bad copies. It may have been
deleted there for room, which rested on where they lie.

**Test.** `WeakSaves.RecordsAreJoinedWhileAFallbackIsKeptButNotAcrossItOrASnapshot` and `RecordsThatWereJoinedAfterTheFallbackAreComputedAgain`. The
tests that lose the records of one step now lose whichever dataset has it, and fail if there is none.

**Cost.** If such records are lost, the whole span of the join is computed again.
