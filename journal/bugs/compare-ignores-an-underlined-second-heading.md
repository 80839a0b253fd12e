# `compare` missed a second heading with a rule under it

**Found by.** A model that tested the fixes to statistics and start fields from outside.

**How it showed.** A block of stresses was drawn as more points of the mean velocity, if its heading was unusable and a
rule followed it, or if it had a title in words.

**Cause.** Only the last comment before a row was looked at, and it had to look like a heading.

**Fix.** Every comment since the last row is looked at. If y+ leaps back after any comment, the table is refused.

**Test.** `test_a_block_under_any_other_comments_is_refused` in `tests/system/test_runs_side_by_side.py`.

**Cost.** A second set of points with the same columns must repeat the heading, if a comment parts it from the first.
