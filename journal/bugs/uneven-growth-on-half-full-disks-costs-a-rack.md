# Uneven growth on half-full disks costs the second rack

**Found by.** The model that made placement know of room, in simulation.

**How it showed.** Five racks of five got 15 more workers in one rack. With disks three fifths full, saves that survived one rack replaced one that survived two.

**Cause.** Only [spare room](../spare-room.md) is used for more than even shares, and retention asks for no more than the workers could give.

**Fix.** [Room has no part in the goal](../goal-and-planner.md), so the safer save stays and `status` names the disks. That had been rejected, since the fallback would stay for good
on the very disks that lack room. It now goes when a job needs that room. Room is also spare up to three quarters of a disk.

**Test.** `SpareRoom.UnevenGrowthOnDisksOverHalfFullCostsNoRack` and `WithoutAnySavesHaveEvenSharesAndTheSaferOneStaysUntilThereIsSome`.
