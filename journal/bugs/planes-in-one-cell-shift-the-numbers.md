# Two planes in one cell shifted the numbers

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** `y_2.h5` was the case's third plane, and `y_3.h5` was missing.

**Cause.** A plane was known by its settings after it had been moved to its cell's centre, so twins became one.

**Fix.** A plane is known by its settings and by how many twins come before it. Files that a folder has already keep
their numbers.

**Test.** `test_planes_in_one_cell_keep_their_numbers` in `tests/system/test_repeated_results.py`. It fails on 78634f5.

**Cost.** Twins are written twice.
