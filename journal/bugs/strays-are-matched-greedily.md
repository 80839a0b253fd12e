# Intact fragments on a rack that had returned were not put together

**Found by.** A model that checked a record of clients' requests under random faults, and then scripted it.

**How it showed.** A holder failed for a moment during a save, so the save was placed twice, and each worker kept two fragments of
a shard. One rack was off for 10 s, repairs moved everything to the other, and that one lost its disks. The first came back with
seven distinct fragments of a shard that needs six, but `export` said for good that it could not be made whole.

**Cause.** A node takes one place in a placement. `assemble` gave places greedily, to the nodes with the fewest choices first.
With two choices each, the last node found both of its places taken.

**Fix.** A holder now moves to another of its fragments if that makes room, through as many holders as it takes. That finds a
largest matching, so any placement that was ever whole on those nodes is whole again. The sorting has gone.

**Test.** `Rebuilding.NoSpareFragmentsHideAPlacementThatIsWhole`.

**Cost.** None measured. It runs only for a shard whose stray copies have been listed.
