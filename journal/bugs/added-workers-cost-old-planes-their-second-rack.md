# Added workers cost data its second rack

**Found by.** A model that checked protection against the files on real workers' disks.

**How it showed.** After five workers joined one of five racks of five, saves and joins that survived one rack replaced those that had survived two.

**Cause.** A shard took its holders from the next 24 of the ring, of which the larger rack had too many. The rule for deletions took that for the
best possible.

**Fix.** At first every shard looked at twice as many workers, which [filled small racks](small-racks-fill-and-stop-a-job-that-fits.md), and still
lost the rack once one was five times the others. Now only a job that has had the rack looks further, up to 16 times as far, for [spare room](../spare-room.md).

**Test.** `WideCode.WorkersThatAreAddedToOneRackCostNoRack`, `SpareRoom.ARackThatGrowsTenfoldCostsNoRack` and `RepairsRegainTheRacksThatOnlyItGives`.

**Cost.** Workers in the smaller racks hold and receive more than their share of that job.
