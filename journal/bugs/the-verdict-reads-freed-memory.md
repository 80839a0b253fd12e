# The verdict read freed memory

**Found by.** A model that ran the system tests with `SANITIZE=address,undefined`.

**How it showed.** AddressSanitizer stopped the solver at a save, in `test_a_cans_ekman_layer_turns_with_the_cases_rotation` and many others.

**Cause.** A `Series` held its weights as a span into its `Course`. The judge kept the series that were still settling, replaced the
`Course` when it cut the transient, and then read them. By reading, that could turn only the words "rising" and "falling".

**Fix.** A `Series` owns its weights.

**Test.** `Convergence.ASeriesOutlivesTheCourseThatItCameFrom`.

**Cost.** A copy of at most 64 numbers for each series.
