# Heights counted from under the ground

**Found by.** A model that used the program as a wind researcher would.

**How it showed.** A hub of 90 m was 21 m above the ground, and the inflow had still air up to 62 m.

**Cause.** Heights counted from y = -1, in `inflow`, `y_plus`, `phi_m`, the default spectra and the report.

**Fix.** They count from the ground's mean: along its plane for `inflow`, and over the box for the rest. `--height`
stays h, so that two planes of one run have one scale. A stored job keeps its spectra's heights.

**Test.** `test_over_ground_heights_count_from_it_and_its_pressure_is_withheld` in `tests/system/test_wall_drags.py`.

**Cost.** `y_plus` is negative below the ground's mean.
