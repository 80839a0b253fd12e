# A job that is submitted again wrecks the last one's pack

**Found by.** A model that tested kept copies, packs and the batch script under a real Slurm.

**How it showed.** After `scancel` and `sbatch` with one folder, the case began again at step 0.

**Cause.** `claim_folder` listed the states of a living job, and missed COMPLETING, in which a cancelled job writes its last pack. It also missed the held and requeued states, and hidden partitions.

**Fix.** It lists the final states from squeue's manual instead. It waits up to ten minutes for a COMPLETING job, since the manual tells users to submit again, and refuses any other.

**Test.** `test_a_job_waits_for_one_that_is_still_packing_after_scancel`.

**Cost.** The new allocation idles until the old one has ended.
