# Putting the newer folders back deleted them

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** After a sole survivor had been refuted by the workers, the folder with the newest records was put
back as the message says. It was taken for an old disk and emptied. With two put back there was never a quorum.

**Cause.** The refuted disks went on ageing, and an emptied one took over the age of the disk that it replaced. Joining
deleted the old data.

**Fix.** Joining sets the data aside. A disk is marked as doubted when it is a sole survivor's or its leader is refuted,
until workers vouch for it. Doubted disks give way to a majority of others, or to one that has seen all that was ever
vouched for on them; that one then acts as a sole survivor. Merely stopping the ages was turned down, since the two Raft
logs would still meet, and the one with more elections would win. The first version also held back the empty disk that a
survivor had called. A single newer folder that comes back after the older records have been vouched for and used is set
aside, not taken up.

**Test.** `test_newer_folders_can_be_put_back_after_a_sole_survivor` in `tests/system/test_restores.py`, and
`NewerDisks` in `tests/unit/coordinator/damage_test.cpp`.

**Cost.** One folder that was set aside stays on the disk, about 130 MB and the old database, if there is room.
