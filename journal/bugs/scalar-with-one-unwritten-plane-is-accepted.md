# A scalar with one unwritten plane was accepted

**Found by.** A model that tested the fixes to statistics and start fields from outside.

**How it showed.** A temperature near 300 K with one plane or one pencil of zeros started in silence, with 0 K there.

**Cause.** A break needed two zeros in a row, and a far value in many cells had to be huge.

**Fix.** One zero is a break too, unless the scalar changes its sign there. An exact 0 that is ten ranges from all other values is refused in any number of cells.

**Test.** `test_a_field_with_a_fault_in_its_values_is_refused` and
`test_scalars_that_are_rightly_zero_in_parts_are_taken` in `tests/system/test_foreign_starts.py`.

**Cost.** A scalar that is meant to be so needs 1e-30 in place of 0. Smaller parts, and the velocity, came
[later](small-unwritten-part-of-a-start.md).
