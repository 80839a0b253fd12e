# A start among turbines lay cells off in z

**Found by.** A model that tested the clients and starts. No release had it.

**How it showed.** A wake began 1.5 cells to the side of its turbine, and 2 cells if `z_face` began at 1e-16.

**Cause.** A move along z took the first node of its cubic, and ignored the weights. A move of nearly nothing did not count as a
whole number of cells.

**Fix.** Both axes are interpolated alike, and rounding is allowed for about 0 too.

**Test.** `test_a_foreign_puff_lies_where_its_coordinates_say`.

**Cost.** None.
