# The allocation after a failed pack deleted the only newer save

**Found by.** A model that read what `millrace-slurm` did after it had left saves on the nodes.

**How it showed.** The script said that it had kept the saves. The requeued job then removed them, and
went on from the last pack, or from step 0. So did any job that was killed while it wrote its pack.

**Cause.** Each allocation made a new cluster, and knew nothing of the one before.

**Fix.** A file in the folder says where the saves are, from the job's start until its last pack is
whole. The next allocation starts that cluster again, packs it, and goes on as usual. Going on *in* the
old cluster would spare a pack, but would need a second way to change the number of workers, and might
run for a day on two coordinators.

The file names the pack that it follows and the folder that it was written in. Otherwise a pack that a
user had put back would be replaced, and a job in a copy of the folder would remove the original's saves.

Two more of the kind turned up. A hung node kept the script waiting in `srun` while the others wrote every
part, and the next allocation removed that whole pack; it now takes it. And a notice that came only to the
steps during an unpack was missed, since the step that waits for it had not begun; it now begins with the
cluster.

**Test.** `tests/system/test_slurm.py`, from `leave_a_save` on.

**Cost.** After such an ending, one more start of a cluster and one more pack.
