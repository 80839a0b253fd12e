# Unsigned packed values were read as signed

**Found by.** A model that tested start fields from outside.

**How it showed.** A scalar from 0 to 1 became -0.5 to 0.5.

**Cause.** netCDF's `_Unsigned` was not read.

**Fix.** It is, in both directions, for the values, the marks of missing ones and the valid range.

**Test.** `test_integers_have_the_sign_that_netcdf_gives_them` in `tests/system/test_foreign_starts.py`.

**Cost.** None.
