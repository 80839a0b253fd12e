# A command on a copy of a local cluster's folder reached the original, and the other way round

**Found by.** A model that read [the fix for copied runs](copied-run-answers-for-its-original.md), and then reproduced it.

**How it showed.** `delete` on a copy that had never been started deleted the original's job. With three coordinators, `delete`
on the stopped original deleted the job of the running copy.

**Cause.** A copy has the original's keys and ports. It takes other ports only as it starts, and three coordinators never do.

**Fix.** A command on a local cluster's folder sends the device and inode of its `nodes` folder. A coordinator of a local cluster
whose own differ answers 421, which the command takes as no answer, and says why. A folder that is renamed keeps both.

**What remains.** A user's folder names only the ports, so it leads to whichever copy of three coordinators is up, as it must after
a move or a restore. By reading, so do workers that are left running when all three are down.

**Test.** `test_nor_does_one_that_keeps_its_ports` in `tests/system/test_local_cluster.py`.

**Cost.** A whole copy of a local cluster's folder no longer serves as a user's folder, unless `nodes` is left out.
