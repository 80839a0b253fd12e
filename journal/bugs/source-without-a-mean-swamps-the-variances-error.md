# A source without a mean swamps the variance's error

**Found by.** A model that tested starts and statistics.

**How it showed.** With a mapped source cos(z) between walls at 0, the scalar's variance had errors of 72 to 995%. Four seeds
differed by about 1%, and 0.4.0 gave 2 to 7%.

**Cause.** `Wandering::growth_of_variance` divides by the mean's distance from the walls, or by the spread of its profile. Here
both are only noise.

**Fix.** Open. The divisor should take in the rms of the fluctuations, and the errors' coverage must then be surveyed again.

**Test.** `test_a_source_without_a_mean_leaves_the_variance_a_small_error`, which is expected to fail.
