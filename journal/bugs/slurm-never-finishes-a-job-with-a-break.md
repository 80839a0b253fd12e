# The Slurm script never finishes a job that has had a break

**Found by.** A model that tested kept copies, packs and the batch script under a real Slurm.

**How it showed.** It packed over and over, exited 1 and wrote no results.

**Cause.** It searched `status --json` for `saved_step`, which each break has too.

**Fix.** One function reads numbers from the status, by their depth.

**Test.** `test_a_job_that_has_had_a_break_finishes`. Its first version paused the job before it had passed the break, so the pack had none.

**Cost.** None.
