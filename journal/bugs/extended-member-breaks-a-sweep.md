# A member with another `until_converged` broke a sweep

**Found by.** A model that tested the Python package, the reports and the manual from outside.

**How it showed.** The swept key was no longer a dimension.

**Cause.** `until_converged` was not listed as part of a case's end.

**Fix.** It is, for `open_sweep` and for `compare`'s labels.

**Test.** `test_the_error_that_ends_a_member_is_no_swept_key` in `tests/system/test_runs_side_by_side.py`.

**Cost.** None.
