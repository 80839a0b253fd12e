# An export into a running run cut its diagnostics

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** The finished run had 300 rows of 3,000, and both commands exited 0.

**Cause.** The export renamed a new `diagnostics.csv` over the one that the run had open.

**Fix.** A run holds a lock of its folder for its whole life, and an export that finds it leaves the diagnostics to the
run. They take turns at everything else. Refusing the export was simpler, but it is the natural way to look at a run.

**Test.** `test_an_export_into_a_run_leaves_it_its_rows` in `tests/system/test_shared_folders.py`. It fails on 78634f5.

**Cost.** None.
