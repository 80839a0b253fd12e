# `compare` does not draw convection (open)

**Found by.** A model that tested the clients from outside.

**How it showed.** For sound runs without shear, it said that `statistics_wall_units.csv` was not a file.

**Cause.** It draws profiles in wall units, and such a flow has none.

**Fix.** The message gives that cause. Drawing other units was not tried.

**Test.** `test_compare_of_convection` in `tests/system/test_runs_side_by_side.py`. Its case `drawn` is expected to fail.

**Cost.** None.
