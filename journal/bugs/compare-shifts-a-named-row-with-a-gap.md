# `compare` shifted a named row with a gap

**Found by.** A model that tested the researcher's tools.

**How it showed.** In R's table with tabs, a row with an empty cell was drawn with its name as y+.

**Cause.** A split at blanks was tried first. It lost the empty cell, and the name made up the count. 0.4.0 refused all named rows.

**Fix.** A row with tabs that may be named is not split at blanks.

**Test.** `test_a_gap_between_tabs_does_not_make_a_value_of_the_rows_name`.

**Cost.** A named row whose last cell is empty is refused, since it could be a quoted value and a last separator.
