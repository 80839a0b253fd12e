# Uneven growth on half-full disks costs the second rack

**Found by.** The model that made placement know of room, in simulation.

**How it showed.** Five racks of five got 15 more workers in one rack. With disks three fifths full, saves that survived one rack replaced one that survived two.

**Cause.** Only [spare room](../spare-room.md) is used for more than even shares, and retention asks for no more than the workers could give.

**Fix.** None. A fallback would stay for good, on the very disks that lack room. Placing new saves on the old workers alone might keep the rack, and has not been built.

**Test.** `SpareRoom.KnownIssueUnevenGrowthOnDisksOverHalfFullCostsNoRack`, which is expected to fail.
