# A mixed region of exact zeros is refused as a start

**Found by.** A model that tested the check for unwritten parts from outside.

**How it showed.** theta = y, with 0 in a circle at mid-height, is refused as partly unwritten. Earlier builds took it.

**Cause.** Its rim has the cliffs that an unwritten block of the same field would have.

**Fix.** None was tried. The message gives the remedy, 1e-30 in place of 0.

**Test.** `test_a_mixed_region_of_zeros_is_taken` in `tests/system/test_foreign_starts.py` is expected to fail.
