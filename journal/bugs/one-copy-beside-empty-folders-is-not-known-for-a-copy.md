# One backup of three, restored as the sole survivor, was not treated as a copy

**Found by.** A model that tested the new rule for witnesses from outside.

**How it showed.** Old steps were shown on the word of two workers of three, and a job's id was used again.

**Cause.** A copy was overlooked if a majority of the coordinators were not copies. The two empty ones counted, though their
records came from the copy.

**Fix.** Only those with a history of their own count. A disk that is filled from a copy's doubted records is marked as a copy
too, or the two would have forgotten it once the survivor was down.

**Test.** `test_one_backup_of_three_is_a_copy_on_the_disks_that_it_fills` in `tests/system/test_witnesses.py`.

**Cost.** None beyond that of any restore.
