# A rack's reboot filled every disk

**Found by.** A model that checked protection against the files on real workers' disks. It was never released.

**How it showed.** With disks 58% full, one rack of five was off for 45 s. All the other disks filled, and the running job could not save.

**Cause.** Repair coded every shard anew to survive six losses again, beside the old fragments, while any room was left.

**Fix.** Beyond full protection, data is coded anew only while most disks have more room than data. `node remove` then waits only for full
protection. [The old fragments go](replaced-copies-keep-their-room.md) once the workers are back.

**Test.** `WideCode.DataIsCodedAnewBeyondFullProtectionOnlyInSpareRoom`.

**Cost.** On fuller disks, data survives three to five losses while only 18 to 20 workers of a large cluster are up.
