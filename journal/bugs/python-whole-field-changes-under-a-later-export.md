# A whole field gave a later export's values

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** After 128 other files had been opened, the field of step 135 gave the values of step 150.

**Cause.** xarray closes the files beyond 128, and opens them again by name. That held for statistics, averages, turbines and
records too.

**Fix.** The package opens every file through an opener that refuses one whose inode, size or date has changed. Reading
fields as `snapshots()` does was rejected: it would also fail while xarray still has the old file open, and can give the
right values.

**Test.** `a_file_that_xarray_opens_again_must_be_the_same` in `test_meant_inputs.py`.

**Cost.** A series that has only grown must then be opened again too.
