# `compare` refused convection as if a file were lost

**Found by.** A model that tested the clients from outside.

**How it showed.** For sound runs without shear, it said that `statistics_wall_units.csv` was not a file.

**Cause.** It draws profiles in wall units, and such a flow has none.

**Fix.** The message and the manual say so. Other units are not drawn.

**Test.** `test_compare_says_that_convection_has_no_wall_units` in `tests/system/test_runs_side_by_side.py`.

**Cost.** None.
