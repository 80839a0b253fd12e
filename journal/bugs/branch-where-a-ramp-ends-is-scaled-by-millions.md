# A branch from the end of a ramp was scaled by millions

**Found by.** A model that tested the fixes to statistics and start fields from outside.

**How it showed.** A convecting field, saved as its wall's ramp reached 0, was multiplied by 2.7 million in a new job.
From a little earlier the factor was 7. No release had this.

**Cause.** The fix that scaled convection by its present drive divided by that drive. A flow lags its walls, so the
factor had a pole wherever the drive passed through 0.

**Fix.** The field may be as fast as the strongest drive of its last two turnovers, and is scaled up only beyond that.
The turnover is that of the present drive, so near a zero it reaches back to the start, whose speed then counts.

**Test.** `test_convection_is_not_scaled_up_by_walls_that_it_lags` in `tests/system/test_scaled_starts.py`. The parents
of `test_convection_is_scaled_by_what_drives_it_now` now run to time 20, not 0.2, so that their ramp is truly past. Its
factors are unchanged.

**Cost.** A field from soon after a fall of the drive may start somewhat too slow.

**Tried and dropped.** Rounding the time would mend only the largest factor. Remembering all of the past would let a
ramp that ended long ago count again.
