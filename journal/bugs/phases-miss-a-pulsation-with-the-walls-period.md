# An average by a wave's phases gave a pulsation as a stress, and did not say so

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** A laminar flow had a `uu` of 0.17 under the plain verdict "Converged."

**Cause.** The verdict compared only the periods. At one phase of a travelling wave, the mean along x takes in every phase of
the pulsation.

**Fix.** Such an average does not count as following the pulsation. So its means are fitted, and its verdict says what its
stresses include, as with any other period. Keeping x separates the two.

**Test.** `test_an_average_by_a_waves_phases_owns_up_to_a_pulsation_of_that_period`.

**Cost.** None.
