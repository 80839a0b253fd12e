# Added workers cost data its second rack

**Found by.** A model that checked protection against the files on real workers' disks.

**How it showed.** After five workers joined one of five racks of five, saves and joins that survived one rack replaced those that had survived two.

**Cause.** A shard took its holders from the next 24 of the ring, of which the larger rack had too many. The rule for deletions took that for the
best possible.

**Fix.** It looks at up to twice as many workers as it needs, if that lets it survive a further rack. There must be some bound: with racks of 1,000,
1,000, 5, 5 and 5, fifteen workers would otherwise hold a fragment of every shard. So a rack that grows to over about five times the others still
costs the second rack, as `status` shows.

**Test.** `WideCode.WorkersThatAreAddedToOneRackCostNoRack`.

**Cost.** Workers in the smaller racks hold up to twice their share.
