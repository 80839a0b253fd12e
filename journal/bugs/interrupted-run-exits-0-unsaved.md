# An interrupted run that could not save exited 0

**Found by.** A model that tested result folders from outside. It saw this twice, and left it as a lead.

**How it showed.** Ctrl-C on a run that had lost a worker printed "Saved", although steps that it had shown were not.

**Cause.** Any paused job counted as success.

**Fix.** It writes the results, names the steps that are not saved, and exits 1.

**Test.** `test_an_interrupted_run_that_cannot_save_says_so` in `tests/system/test_repeated_results.py`. It fails on 78634f5.

**Cost.** None.
