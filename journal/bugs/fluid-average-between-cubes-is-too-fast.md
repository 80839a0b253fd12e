# The fluid's mean between cubes was too fast

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** `fluid/share` was 0.719 for 0.75, and `fluid/u_mean` 4.3% high.

**Cause.** The share was the count of u's open points, which makes a cube one cell too long.

**Fix.** The share is that of the true shape: exact for cubes, and from about a million heights otherwise. Riblets and maps
had the same fault.

**Test.** `test_the_fluids_share_is_that_of_the_true_shape`.

**Cost.** None.

**Wrong guess.** The ground's `volume_share` looked right, but it counts a flat floor's part of a cell, and would spoil the
plane above that.
