# A small unwritten part of a start passed, and a sawtooth was refused

**Found by.** Models that tested the fixes to start fields from outside, and one that listed the manual's limits.

**How it showed.** A plane or a pencil of zeros in u, v or w, or a pencil in a scalar whose range is near 0, started a job
in silence. So did any zeros or unmarked -999 outside a strip of 67 million points. A sawtooth was refused.

**Cause.** HDF5 tells which chunks were never written, and that was checked for the whole file. But contiguous data, and
arrays that a script filled in part, only hold zeros. Those counted only if they crossed half a section, and only one
side of a zero was looked at.

**Fix.** `holes.cpp` looks at both sides of each zero, in every plane of every array. A zero that one side leads to is a
true value. Zeros behind sheer cliffs are a hole if they are under a third of the field. Rows of zeros in one component
are one if another is turbulent throughout. A cut across the channel must lie at one place, so a wavy front passes. The
other checks read whole planes too.

**Test.** `test_a_small_unwritten_part_is_refused`, `test_a_fault_at_the_far_side_of_a_large_field_is_refused` and the two
tests of fields that are `rightly_zero_in_parts`, in `tests/system/test_foreign_starts.py`.

**Cost.** The check reads the whole velocity twice before the upload, and holds about fifteen planes. A field that is
meant to have a sharp hole needs 1e-30 in it, as the message says.

**Tried and dropped.** The scalars' rule alone missed holes in v and w on coarse grids, where a value is hardly larger
than its step from the next.
