# `open_sweep` gave one member another's numbers

**Found by.** A model that tested the Python package, the reports and the manual from outside.

**How it showed.** The neutral member of a sweep over buoyancy had the stratified one's Obukhov length.

**Cause.** xarray 2023.01 joins only the first dataset's variables, and merges the others.

**Fix.** Each member is given NaN for the variables that it lacks, before they are joined.

**Test.** `test_a_member_of_a_sweep_has_nan_for_what_it_lacks` in `tests/system/test_runs_side_by_side.py`.

**Cost.** None.
