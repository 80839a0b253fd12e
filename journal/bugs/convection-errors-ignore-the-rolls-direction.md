# Convection's errors ignored the rolls' direction

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** Seeds differed twofold in `ww`, with errors of 1 to 6%.

**Cause.** A run's batches all have the same direction.

**Fix.** Those errors are [withheld](../withheld-statistics.md#convections-rolls). The others still cannot tell of
another pattern of rolls.

**Test.** `test_what_depends_on_the_rolls_direction_has_no_error`.
