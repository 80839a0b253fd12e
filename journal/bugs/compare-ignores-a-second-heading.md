# `compare` ignored a second heading

**Found by.** A model that tested the Python package, the reports and the manual from outside.

**How it showed.** A second block's uu was drawn as more points of the mean velocity.

**Cause.** Headings were looked for only before the first row.

**Fix.** Each block has its own heading, and each column its own heights. A block under a comment that looks like a
heading, but does not fit, is refused.

**Test.** `test_each_block_of_a_table_has_its_own_heading` and `test_a_block_whose_heading_does_not_fit_is_refused` in
`tests/system/test_runs_side_by_side.py`.

**Cost.** None.
