# A Slurm allocation idled once two coordinators' nodes had failed

**Found by.** A model that tested the operator's tools under a real Slurm.

**How it showed.** With its second and third nodes down, the job stayed RUNNING.

**Cause.** The script waited for a quorum until its time ran out.

**Fix.** It asks Slurm for its nodes once a minute, and requeues itself if two of the three have been dropped.

**Test.** `it_requeues_once_slurm_has_dropped_two_coordinators_nodes`.

**Cost.** That call.
