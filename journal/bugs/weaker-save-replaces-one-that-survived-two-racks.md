# A save that survived one rack replaced one that survived two

**Found by.** A model that tested the fixes of saves and rebuilds.

**How it showed.** One of 25 workers in five racks was off during a pause. The loss of two racks then destroyed the job.

**Cause.** `Protection` knew only whether one rack could be lost.

**Fix.** It has the count. The rule asks for what a fresh shard of any owner would survive, since owners differ and more
could pin a fallback for good. Repair moves fragments to emptier racks, and keeps only the moves that gain a rack. A first
test expected the fallback to outlast a new leader, and it did not; by reading, that leader repairs the later save to two
racks.

**Test.** `WideCode.ASaveThatSurvivesTwoRacksStaysUntilALaterOneDoes`, `TwoRacksOfFiveAreSurvivedAgainOnceOneHasReturned`,
and `OutageSchedules`, which now counts racks.

**Cost.** In a tight cluster one absent worker keeps a fallback, and its return moves fragments.
