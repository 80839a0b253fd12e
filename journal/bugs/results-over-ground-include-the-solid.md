# Spectra of p and the report's profiles included the solid ground

**Found by.** A model that reviewed the results of flows over ground.

**How it showed.** p's spectra and correlations had values in planes that cut the ground. The report drew means of
fluid and solid together, and did not say so.

**Cause.** The pressure's moments were blanked by a list of their own, which the spectra were not on.

**Fix.** One rule in `withheld.cpp` covers all that has p alone, and the buried wall's shear. The report draws the
fluid's own means and variances, and says what the rest include.

**Test.** `test_over_ground_heights_count_from_it_and_its_pressure_is_withheld` in `tests/system/test_wall_drags.py`.

**Cost.** None. A new export mends old results.
