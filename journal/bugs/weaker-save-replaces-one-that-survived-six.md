# A save that survived three losses replaced one that survived six

**Found by.** A model that tested saves and rebuilds on real processes.

**How it showed.** With one of 24 workers off, the next save had the narrow code, and the wide one was deleted. Four more losses
destroyed the job.

**Cause.** Every comparison of protection was capped at three workers. That was meant for waits, and deletions used it too.

**Fix.** `data/needs.hpp` now has the one rule, which compares true protection, as far as the listed workers could give it. That
alone would pin a fallback, and stop all joins, for as long as one machine of 24 is off. So the count of parity fragments now
follows the listed workers, and not those that are up. With under 21 up, or under 15 outside the owner's rack, a shard has the
narrow code's data fragments and five of parity. Only under 14 is a save narrow, and the wide one then stays. Every code from 9 +
5 to 14 + 5 would save a little disk, but leaves no slack, so each reboot in the small rack would code all data anew.
`best_protection` also took all workers without a label for one rack.

**Test.** `OutageSchedules` judges each deletion by the disks, on 24 to 30 workers in uneven racks. On the old logic seven of its
ten shards stopped at such a deletion, and the others at data that stayed narrow. Also
`WideCode.AWideSaveStaysWhileNarrowOnesFollowIt`, `WideCode.SavesStayWideWithNoFallbackWhileUpToTenWorkersAreOff`,
`WideCode.ADrainCostsNothingWhileTheListedWorkersAreEnough` and `Placement.ALargeClusterSurvivesSixWorkersWhateverItsRacks`.

**Cost.** Where a large cluster used 8 + 2, it now stores 2.63 times a save for 2.25, and sends 30% more. With under eight workers
outside a rack the rise is greater, and falls on that rack's own disks.
