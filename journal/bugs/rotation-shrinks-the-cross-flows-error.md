# Any rotation shrank the error of the cross-flow

**Found by.** A model that compared error bars with the scatter of many spans.

**How it showed.** Under a slow rotation, `w_mean` was beyond two errors a quarter of the time.

**Cause.** Its floor was dropped under any rotation about y, and never reached what is made of `w_mean`, nor wall units.

**Fix.** [The floors](../slow-means.md) allow for the Coriolis force. Under an imposed flow rate that does not shorten the
memory at all.

**Test.** `test_means_that_wander_slowly_scatter_as_their_errors_say`.

**Cost.** None.
