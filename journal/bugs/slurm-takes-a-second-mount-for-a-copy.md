# The Slurm script took a second mount for a copy, and could miss its requeue

**Found by.** A model that read the fixes of the script.

**How it showed.** With stand-ins: a second job went on in a folder that was in use. A hung node kept a cut export from being
requeued.

**Cause.** It compared device numbers. And the steps that clear the nodes had no limit.

**Fix.** A folder in which the job finds the mark that it has just written is its own. After a cut export each such step gets 15
s.

**Test.** `a_folder_under_a_second_mount_is_in_use_all_the_same` and `a_hung_node_does_not_cost_the_requeue_of_a_cut_export`.

**Cost.** None.
