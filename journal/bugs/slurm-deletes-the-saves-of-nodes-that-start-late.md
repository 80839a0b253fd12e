# The Slurm script deletes the saves of nodes that start late

**Found by.** A model that tested kept copies, packs and the batch script under a real Slurm.

**How it showed.** Four of six workers took 30 s to start in a requeued allocation. The script called the save unreadable, deleted it and began at step 0.

**Cause.** It judged the save after the first failed pack, without waiting for workers.

**Fix.** After a failed pack it waits for a worker on every node, and tries again. It gives the save up only if the cluster then says for five seconds that it is lost. Waiting before the first try does not work: a cluster that has just started lists its old workers as up for 12 s.

**Test.** `test_saves_are_not_judged_before_their_workers_have_started`.

**Cost.** If a node never starts its worker and the save needs it, the allocation ends with status 1 after ten minutes.
