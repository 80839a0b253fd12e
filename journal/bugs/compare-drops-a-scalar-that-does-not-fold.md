# `compare` dropped a scalar that does not fold

**Found by.** A model that tested the Python package, the reports and the manual from outside.

**How it showed.** A run whose scalar had unlike walls had no curve in that scalar's figures.

**Cause.** Only the folded table was read, if there was one.

**Fix.** The folded columns replace those of the whole table, as in the report.

**Test.** `test_a_scalar_that_does_not_fold_is_compared_too` in `tests/system/test_runs_side_by_side.py`.

**Cost.** None.
