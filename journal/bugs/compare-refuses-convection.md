# `compare` did not draw convection

**Found by.** A model that tested the clients from outside.

**How it showed.** For sound runs without shear, it said that `statistics_wall_units.csv` was not a file.

**Cause.** It drew only profiles in wall units, and such a flow has none.

**Fix.** If any folder lacks wall units, the page also draws every folder's `statistics.csv` against y / h. Folders of 0.2.0 have
that file too. A first change only made the refusal name its cause.

**Test.** `test_compare_of_convection` and `test_convection_is_compared_with_a_sheared_flow_in_the_units_that_both_have` in
`tests/system/test_runs_side_by_side.py`.

**Cost.** None. A page of sheared flows is as it was.
