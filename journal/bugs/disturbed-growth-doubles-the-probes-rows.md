# A disturbed growth doubled the rows of probes.csv

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** The table's steps ran 1 to 80, and 71 to 80 again. It ended rightly, so no export mended it.

**Cause.** After a disturbed growth the new records are written again, into a new HDF5 file, by the function that also feeds
the table. No release had this.

**Fix.** The table takes them only the first time.

**Test.** `a_disturbed_growth_gives_the_table_each_row_once` in `test_growing_planes.py`.

**Cost.** None.
