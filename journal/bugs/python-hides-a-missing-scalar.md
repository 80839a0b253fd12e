# Python hid that a start lacks a scalar

**Found by.** A model that tested the Python package, the reports and the manual from outside.

**How it showed.** The command named the scalar, and the package said nothing.

**Cause.** The line was not marked as a warning.

**Fix.** It is now. It also says rightly whether the scalar begins from its `initial`.

**Test.** `test_python_warns_of_a_scalar_that_the_start_lacks` in `tests/system/test_runs_side_by_side.py`.

**Cost.** None.
