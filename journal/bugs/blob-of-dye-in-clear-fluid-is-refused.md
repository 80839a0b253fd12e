# A blob of dye in clear fluid was refused as a start

**Found by.** A model that tested the later fixes to start fields.

**How it showed.** A ball that varied by 5%, with zeros elsewhere, was taken for a field with missing values.

**Cause.** The fix for unwritten pencils took any zeros far from the rest for a hole.

**Fix.** They count as one only if they are the lesser part of the field. The same testing model saw a sawtooth and a noisy
sharp front refused as breaking off. That was [fixed later](small-unwritten-part-of-a-start.md).

**Test.** `test_scalars_that_are_rightly_zero_in_parts_are_taken` in `tests/system/test_foreign_starts.py`.

**Cost.** A scalar of which most was never written is caught only if it breaks off over half a section.
