# Repair forgot the sound copies of a rack that was off

**Found by.** A model that tested saves and repair from outside.

**How it showed.** After a power cut one rack returned first, and every shard moved into it. That rack then lost its
disks. The other came back with all its files, but no manifest named them.

**Cause.** A repair replaced the placement, and nothing ever looked at other copies.

**Fix.** The disks are the record. When a shard is unreadable, or weaker than the cluster allows and beyond rebuilding,
the leader has the workers whose inventories name the dataset list its files. It assembles the best placement from them,
has that checked, and enters it (`src/cluster/leader/data/strays.cpp`). Keeping former placements in the manifest was
rejected: it would not have found copies made after a backup of the records.

**Test.** `CopiesThatWereReplacedAreFoundAgainWhenTheyAreNeeded` and `ARackThatReturnsWithFullDisksProtectsAgain` in
`tests/unit/leader/repair_test.cpp`.

**Cost.** Such copies are read in full before they can be used. Replaced copies cannot be deleted early. Workers of
earlier releases list nothing. Weak shards now wait until no new worker has joined for 10 s before they spread, so that
a group of newcomers leaves one set of replaced copies and not one for each.
