# A copy of a running job's folder counts as in use

**Found by.** A model that tested kept copies, packs and the batch script under a real Slurm.

**How it showed.** The copy was refused with status 2 for as long as the original's job lived.

**Cause.** The mark of use was copied along, and did not say which folder it was for.

**Fix.** The mark holds the folder's path.

**Test.** `test_a_copy_is_not_in_use_by_the_originals_job`.

**Cost.** None.
