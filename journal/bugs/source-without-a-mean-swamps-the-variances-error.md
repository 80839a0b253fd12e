# A source without a mean swamps the variance's error

**Found by.** A model that tested starts and statistics.

**How it showed.** With a mapped source cos(z) between walls at 0, the scalar's variance had errors of 72 to 995%. Four seeds
differed by about 1%, and 0.4.0 gave 2 to 7%.

**Cause.** `Wandering::growth_of_variance` divides by the mean's distance from the walls, or by the spread of its profile. Here
both are only noise.

**Fix.** The differences from the walls stir up no more variance than their square, so the floor applies only to that much of it.
In 12 seeds of 33 turnovers, the scatter was 0.06 of the error and is now 0.52, and two errors cover 93%.

**Test.** `test_a_source_without_a_mean_leaves_the_variance_a_small_error`.
