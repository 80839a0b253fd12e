# Convection's errors ignored the rolls' direction

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** Seeds differed twofold in `ww`, with errors of 1 to 6%.

**Cause.** A run's batches all have the same direction.

**Fix.** Seeds can differ in the whole pattern of their rolls, so every error is
[withheld](../withheld-statistics.md#convections-rolls).

**Test.** `test_convection_whose_seeds_disagree_gives_no_error`.
