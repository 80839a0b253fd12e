# A command on a copy of a local cluster's folder reached the original, and the other way round

**Found by.** A model that read [the fix for copied runs](copied-run-answers-for-its-original.md), and then reproduced it.

**How it showed.** `delete` on a copy that had never been started deleted the original's job. With three coordinators, `delete`
on the stopped original deleted the job of the running copy.

**Cause.** A copy has the original's keys and ports. It takes other ports only as it starts, and three coordinators never do.

**Fix.** A command on a local cluster's folder sends the device and inode of its `nodes` folder. A coordinator of a local cluster
whose own differ answers 421, which the command takes as no answer, and says why. A folder that is renamed keeps both.

That left a user's folder, which names only the ports, and so led to whichever copy of three coordinators was up. Now that
[they can all move at once](three-coordinators-moved-at-once-get-no-quorum.md), a copy of three takes new ports, as a lone one's does.
It gets new certificates too. My first version did not, and a model that tested restores saw the copy's etcds call the old ports, enter the
running original's quorum, and wreck it. On real machines, a copy at the original's addresses is its restore.

**Test.** `test_nor_does_one_that_keeps_its_ports` and `test_nor_does_a_copy_of_three_coordinators_to_a_user`.

**Cost.** A whole copy of a local cluster's folder no longer serves as a user's folder, unless `nodes` is left out. A local cluster that
has been moved has new ports and certificates, and its first start takes about 10 s more.
