# An archive trusted a damaged probes.csv

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** A zeroed block in the table of an `archive --keep` stayed, as the cluster let the probes go.

**Cause.** Only the heading and the last record were checked.

**Fix.** The table is checked as far back as `probes.h5` was compared with the cluster, and is otherwise written anew.
Checking all of it at each addition would take the square of its length.

**Test.** `a_damaged_table_of_probes_is_not_trusted` in `test_only_copies.py`.

**Cost.** Those rows are formatted twice.
