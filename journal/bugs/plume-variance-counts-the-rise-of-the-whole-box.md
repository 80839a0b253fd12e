# A plume's variance counted the rise of the whole box

**Found by.** A model that tested the statistics of flows whose answers are known.

**How it showed.** Between sealed walls, a steady plume had a variance of (rate x span)² / 12.

**Cause.** A local average summed each scalar about a fixed value.

**Fix.** A sealed scalar is summed about its mean over the volume at that instant, which the windows keep for the means.
Where that cannot be done, the variance is withheld while that mean goes one way: in sums that 0.4.0 began, under held walls
that are ramped, and by phases under pairs.

That gave a variance to [air that the scalar had not reached](untouched-air-gets-a-scalar-variance.md), so each place now loses
only the share that it follows.

**Test.** `test_a_steady_plume_between_sealed_walls_has_no_variance`.

**Cost.** The stored statistics have format 3.
