# A convecting start was rescaled by values that no longer act

**Found by.** A model that tested start fields from outside.

**How it showed.** A flow that went on under the same walls had its velocity halved, if the old case had a ramp that had
ended, or an `initial` that the new one left out.

**Cause.** The two speeds came from every value that a wall ever had, and from the scalar's `initial`.

**Fix.** The parent's speed is that of its walls and sources at the field's time. The child's is the nearest to that
which its own walls pass through, so that a repeated ramp changes nothing. With no such drive in either, only the
buoyancy counts.

**Test.** `test_convection_is_scaled_by_what_drives_it_now` in `tests/system/test_scaled_starts.py`.

**Cost.** None.

**Tried and dropped.** The child's walls at time 0 would double the velocity of a case that repeats its falling ramp.
