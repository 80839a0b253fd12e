# The time limit ends the last export for good

**Found by.** A model that tested kept copies, packs and the batch script under a real Slurm.

**How it showed.** A finished case ended as TIMEOUT, without results.

**Cause.** The export ran in the foreground, and only an unfinished case was requeued.

**Fix.** After the notice the export goes on until a minute before the limit, and the job is then requeued. Stopping at the notice would waste the hour in which most exports end. An allocation that took no step does not requeue, or it would do so for ever. The options of `extend` now apply once for each `sbatch`, because a second `extend` makes a job go on that has converged.

**Test.** `test_an_export_that_the_time_limit_cuts_is_left_to_the_next_allocation`.

**Cost.** The next allocation exports from the beginning.
