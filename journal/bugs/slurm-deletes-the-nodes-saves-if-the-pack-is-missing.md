# The Slurm script deleted the nodes' saves if the pack was missing

**Found by.** A model that tested the operator's tools under a real Slurm.

**How it showed.** After a killed allocation, `pack` was removed or lost a file. The script deleted the saves, and then exited 2.

**Cause.** Any other listing of `pack` was taken for one that the user had put there.

**Fix.** With no pack, the saves are used. With another, they stay until it has been unpacked. Counting its files would miss damage.

**Test.** `saves_give_way_only_to_a_pack_that_unpacks`.

**Cost.** The nodes hold both for that time.
