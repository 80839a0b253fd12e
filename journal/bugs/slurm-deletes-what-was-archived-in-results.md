# The Slurm script deletes what was archived into its results

**Found by.** A model that tested kept copies, packs and the batch script under a real Slurm.

**How it showed.** Snapshots that `archive` had moved into `FOLDER/results` were gone at the end of the allocation, which exited 0.

**Cause.** The script removed the folder before each export, since `export` refuses a folder of another allocation's job.

**Fix.** It moves the folder's entries to `earlier-results/N`, and leaves the folders of `archive` in place, since one may still be running. Deleting only the files that the script itself wrote was considered and dropped: only a checksum of terabytes would show that a user has not changed them.

**Test.** `test_nothing_in_the_results_is_deleted`.

**Cost.** Each allocation leaves its statistics and diagnostics behind, until a user removes them.
