# A drain during an outage cost the rack

**Found by.** Seeded drains in the simulation, with outages and growth, which stopped every `drained` worker and compared `protection` with what it had been.

**How it showed.** A cluster has racks of two and seven workers. The large one is off, and both workers of the small one are drained. When the large rack returned, one was shown as `drained`,
and the save no longer survived a rack. Without the outage, the drain waits.

**Cause.** A repair gives up nothing that a shard survives now, and aims at what the workers that stay can give. During the outage the shard survived no rack, and those that stay are one rack. So neither asked for it.

**Fix.** A shard with copies on leaving workers also aims at one rack, if its job has survived one. Full protection comes before leaving, so those copies stay.

**Test.** `WideCode.ADrainOfOneRackWhileTheOtherIsOffCostsNoRack`.

**Still so.** On disks three fifths full, a rack that returns can lack room for its new fragments, beside old ones in another code. Those stay until the goal is met, so the data stays without its rack, and `status` names the disks.

**A false alarm.** One seed showed `protection` swinging between 1 and 2 for ever. The model went on reporting a leftover as deleted after it had been written again, which a real worker does not.
