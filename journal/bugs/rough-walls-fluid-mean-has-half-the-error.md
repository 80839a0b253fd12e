# The fluid's mean had half the error of the plane's

**Found by.** A model that compared error bars with the scatter of many spans.

**How it showed.** `errors/fluid/u_mean` was 0.3 to 0.5 of `errors/u_mean` where the two means are the same number.

**Cause.** The floor of a free bulk velocity was given to quantities by name.

**Fix.** [The floors](../slow-means.md) come from shifting the sums, and so reach every quantity.

**Test.** `test_all_that_follows_a_free_bulk_velocity_has_its_error`.

**Cost.** None.
