# A drain after uneven growth costs the second rack

**Found by.** A model that tested the operator's tools. 0.4.0 has it too.

**How it showed.** Six racks of two got three more workers in one. A worker of another was then `drained` within seconds, and a finished job survived one rack, not two.

**Cause.** `asked_despite_drains` reckoned what the cluster gave before the drain by even shares. After such growth the second rack rests on spare room, so nothing asked for it.

**Fix.** It counts spare room, as every other measure of what the workers could give does.

**Test.** `SpareRoom.ADrainAfterUnevenGrowthCostsNoRack`, `SpareRoom.ADrainAfterUnevenGrowthWaitsIfTheOtherRacksAreTooFew`.

**Cost.** Such a drain codes data anew, or waits for another worker.
