# `compare` dropped the rows after a remark

**Found by.** A model that tested the fixes to statistics and start fields from outside.

**How it showed.** After "# above y+ 30" the rest of a table vanished in silence. No release had this.

**Cause.** Any comment with the word y+ and a word for each column was a new heading, here of columns that are not
drawn.

**Fix.** A comment that names nothing to draw is no heading while y+ goes on. If it could still be one, since it has no
number, the table is refused.

**Test.** `test_a_remark_on_y_plus_is_no_heading` in `tests/system/test_runs_side_by_side.py`.

**Cost.** None.
