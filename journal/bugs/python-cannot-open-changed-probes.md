# The Python package could not open changed probes

**Found by.** A model that was fixing the names of result files.

**How it showed.** After a change of the probes, `Results.probes()` gave only the first set.

**Cause.** It knew only the name `probes.h5`.

**Fix.** It takes the file's number.

**Test.** `test_probes_that_were_changed_open_too` in `tests/system/test_python.py`.

**Cost.** None.
