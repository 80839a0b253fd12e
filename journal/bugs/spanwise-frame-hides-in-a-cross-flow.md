# A spanwise frame hides in a cross-flow

**Found by.** A model that tested starts and statistics.

**How it showed.** A start in a frame of 5% along z is accepted if its true bulk of w is greater.

**Cause.** `require_frame_of_walls` took that for a profile that was written by hand and does not quite meet its walls.

**Fix.** Such a profile stops a little short of its walls, so the exception now covers only that, up to 2% of the speed.
One that runs past them is refused from 0.1%. Both are the limits that hold along x.

**Test.** `test_a_frame_that_is_slower_than_the_cross_flow_is_refused`.

**Cost.** None.
