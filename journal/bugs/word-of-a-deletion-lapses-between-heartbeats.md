# In a large cluster, restored records could keep an archived snapshot for ever

**Found by.** A model, by reading.

**Cause.** A worker's word that it had deleted a dataset lapsed after 3 s without a call. Over 1,200 workers call less often, so
the words of all holders might never stand together.

**Fix.** The limit follows the period of the calls.

**Test.** `ArchivedSince.IsGivenUpInALargeClusterThoughItsLastHolderCallsLate` has 4,000 workers, since with leases the period passes 3 s only over 3,000.
