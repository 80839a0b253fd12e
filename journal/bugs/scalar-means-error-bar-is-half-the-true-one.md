# A scalar's mean had half its true error

**Found by.** A model that compared error bars with the scatter of many spans.

**How it showed.** Two errors covered the truth in under half of 24 spans.

**Cause.** The scalar's mean over the volume remembers for 15 to 20 turnovers, and a batch lasts 3.

**Fix.** [The floors](../slow-means.md) take its error from the flux through the walls.

**Test.** `test_means_that_wander_slowly_scatter_as_their_errors_say`.

**Cost.** None.
