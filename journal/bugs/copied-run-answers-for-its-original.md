# A copy of a run's folder answered for the original

**Who found it.** A model that tested the clients as a researcher uses them.

**How it showed.** A run was copied with `cp -a`, and the copy went on while the original was down. The original's waiting `archive`
took the copy's probes and snapshots, so the copy exited 0 without them. `pack` and `cancel` on the original reached the copy's job.
If the original's coordinator was killed, its `run` appended the copy's rows to its own diagnostics.

**Cause.** The copy had the original's keys and ports, and took others only if those were in use at that moment.

**Fix.** Ports belong to a path. `place.json` notes the one for which they were chosen, and a folder elsewhere takes others. A run of
an earlier release has no note, and moves once. I first thought of the folder's inode, but then a restore in place would move, and
a folder that is moved and copied back would share its ports with the copy.

That left [copies that keep their ports](copy-that-keeps-its-ports-answers-for-its-original.md).

**Test.** `test_a_copy_of_a_cluster_does_not_answer_for_the_original`.

**Cost.** A moved local cluster of one coordinator has new ports, so its other users need the new `cluster.json`.
