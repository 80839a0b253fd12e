# A height that was cut from an export was refused

**Found by.** A model that tested the fixes of starts and statistics. No release had it.

**How it showed.** xarray's `isel(y=0)` leaves a scalar y, and a `height` with that was told to give all the cells in y.

**Cause.** Every map's place was checked along all three axes.

**Fix.** A height's is checked along z and x.

**Test.** `test_a_height_may_keep_the_y_of_the_plane_that_it_was_drawn_on`.

**Cost.** None.
