# Records that 0.4.0 joined, or that were lost with an accepted loss, could not be rebuilt

**Found by.** The model that made joined records computable again.

**How it showed.** `status` said that they had been joined with others, although a generation led to them.

**Cause.** 0.4.0 did not store where a join begins. And after `accept-loss`, the search for a later join to split used the same
slot as the rejoining.

**Fix.** Such a join begins after the latest of the earlier records, their receipts and the earliest source. A wrong choice fails
the checksums. The two uses of the slot take turns.

**Test.** `KeptCopies.RecordsThatAnEarlierReleaseJoinedAreComputedAgain` and
`JoinedRecordsThatAreNotFoundAfterAnAcceptedLossAreComputedAgain`.

**Cost.** None.
