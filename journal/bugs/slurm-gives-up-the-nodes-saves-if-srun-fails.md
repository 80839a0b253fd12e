# The Slurm script takes no answer for a loss

**Found by.** A model that tested kept copies, packs and the batch script under a real Slurm.

**How it showed.** An allocation that was requeued in its first second removed `saves-on-nodes`, and the next began at step 0.

**Cause.** A failed `srun`, a failed `status`, a time-out and a failed `test -e` all counted as "it is gone".

**Fix.** Probes print yes or no, or fail. On a failure the script keeps everything and ends. Each deletion now rests on this:

| What is deleted | The answer that it rests on |
| --- | --- |
| Another job's mark | squeue has answered, and shows that job in a final state or not at all; or the mark names another folder; or Slurm says that its first node is lost |
| `pack` | `pack.whole` exists, which gets that name only when every part has exited 0 or has its index |
| `saves-on-nodes`, and then the nodes' saves | A whole pack has the step that `status` gives as saved; or two coordinators' nodes are absent or say that their folders are; or the old cluster's folder is absent; or every node's worker is up and `protection` is -1; or `pack` can be listed and is not the one that the note names |
| Old `cluster-*` folders and the nodes' data, at a start | `stat` says that there is no `saves-on-nodes` |
| `pack.partial` | Any whole last pack in it has been adopted, and the save is still on the nodes |

Going through that list showed one more. A kill between the change of packs and the new note made the next allocation think that a user had changed the pack. The note now names both packs during the change.

The first version asked only for a coordinator's folder. A model that tested it removed the files and left the folders, as a site's cleaner does, and the allocation failed after ten minutes. It now asks for the database.

**Test.** `test_saves_outlast_an_allocation_that_slurm_ends_at_any_of_its_steps`.

**Cost.** An allocation that gets no answer ends with status 1, and must be submitted again unless Slurm requeues it.
