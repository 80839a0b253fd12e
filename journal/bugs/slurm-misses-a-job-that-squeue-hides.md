# A second Slurm job deleted a running job's cluster folder

**Found by.** A model that used the script as a site's user would.

**How it showed.** With `SQUEUE_PARTITION` in a profile, a second job entered the folder, and removed the first one's mark and keys.

**Cause.** A job that `squeue` did not list was taken for one that had ended. Variables, private job data, a site's wrapper
and a second Slurm cluster on the same file system all hide a job that runs.

**Fix.** Only a positive answer ends a job: a listed final state, the job's own last word in its mark, or "Invalid job id" from a
Slurm that would have shown it. Slurm gives those same words for a private job, so the mark now has its user and Slurm cluster. Anything else is refused, and
the message names the mark to remove. The variables are cleared too, since they also spoiled the count of living nodes.

Clearing the variables alone would have passed the first report. Removing the mark at the end was my first idea, but a word
added to it lets Slurm's answer prevail where there is one. The mark's inode could tell a copy at another site from a shared folder, but not on every file system, so that case asks.

The first fix knew only "Invalid job id". A real Slurm says "Job 1_0 not found" of a forgotten task while others of its array are left, so
a failed task could not be submitted again until the whole array had ended.

**Test.** `tests/system/test_slurm_marks.py`. It was also run on a real Slurm with two partitions, and with an array.

**Cost.** The folder of a killed or cancelled job, taken to another site or by another user of a private one, needs one `rm`.
