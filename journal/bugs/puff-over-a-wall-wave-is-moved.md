# A puff over a wall wave is moved

**Found by.** A model that tested starts and statistics.

**How it showed.** A puff that was added at x = 1 to a field of millrace's began at 4.46.

**Cause.** `meet_place_and_walls` moves a field onto the walls' wave even if it may have been edited.

**Fix.** Open. Exchanging the laminar layers would keep the puff in place, but every branch that only adds a scalar would
then get an estimate in place of an exact move.

**Test.** `test_a_puff_that_is_added_over_a_wall_wave_lies_where_its_x_says`, which is expected to fail.
