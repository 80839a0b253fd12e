# An export that was refused for a plane had replaced the rest

**Found by.** A model that tested the fixes to result folders.

**How it showed.** With a plane's file cut short, it exited 2 and left new diagnostics beside the old summary.

**Cause.** The folder's records were first read after the fields had been written.

**Fix.** They are read before the first write.

**Test.** `test_an_export_that_cannot_add_to_a_plane_changes_nothing` in `tests/system/test_repeated_results.py`.

**Cost.** None.
