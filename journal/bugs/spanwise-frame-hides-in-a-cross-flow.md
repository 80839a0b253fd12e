# A spanwise frame hides in a cross-flow

**Found by.** A model that tested starts and statistics.

**How it showed.** A start in a frame of 5% along z is accepted if its true bulk of w is greater.

**Cause.** `require_frame_of_walls` takes that for a profile that was written by hand and does not quite meet its walls.

**Fix.** Open. Dropping that exception would refuse those profiles again.

**Test.** `test_a_frame_that_is_slower_than_the_cross_flow_is_refused`, which is expected to fail.
