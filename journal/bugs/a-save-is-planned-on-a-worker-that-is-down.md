# A save was planned on a worker that was down

**Found by.** Reading which workers `place_again` gives the planner, and then a simulation of 3,000. No release had it.

**How it showed.** Holders stopped one after another during a save. The leader threw `unordered_map::at`, which ends its term.

**Cause.** The planner's sites were the workers that are up, and its targets came from `Cluster::storage`. Among more than 800 workers that list is renewed only every few ticks, so it named workers that were no sites.

**Fix.** A save's holders are chosen without the workers that are down, whatever that list says.

**Test.** `SpareRoom.ASaveOutlastsHoldersThatStopOneAfterAnotherInAHugeCluster`.
