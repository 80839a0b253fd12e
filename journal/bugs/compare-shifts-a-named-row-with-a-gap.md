# `compare` shifted a named row with a gap

**Found by.** A model that tested the researcher's tools.

**How it showed.** In R's table with tabs, a row with an empty cell was drawn with its name as y+.

**Cause.** A split at blanks was tried first. It lost the empty cell, and the name made up the count. 0.4.0 refused all named rows.

**Fix.** A block's first row decides whether all its rows have names. The first fix only tried tabs before blanks. A model that
tested it found the same shift between spaces, and a new one in rows with a padding tab. Another then found that a first row
with a gap still passed for unnamed, so a quoted number before unquoted ones now settles it.

**Test.** `test_all_rows_of_a_block_have_names_or_none`.

**Cost.** Named rows are refused if the first has an empty cell that hides its name, or any has one between spaces.
