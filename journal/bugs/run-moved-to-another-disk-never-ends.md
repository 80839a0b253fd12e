# A run whose folder was removed never ended

**Found by.** A model that tested the fixes to result folders.

**How it showed.** After `mv` to another disk, or `rm -rf`, it computed on unsaved and then waited for a leader.

**Cause.** It came with the fix for renamed folders. A deleted folder counted as unmoved.

**Fix.** The run stops as soon as its lock file has gone, and says why.

**Test.** `test_a_run_whose_folder_is_removed_stops` in `tests/system/test_repeated_results.py`.

**Cost.** The steps since the last save are computed again in the copy.
