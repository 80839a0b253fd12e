# A mixed region of exact zeros was refused as a start

**Found by.** A model that tested the check for unwritten parts from outside.

**How it showed.** theta = y, with 0 in a circle at mid-height, was refused as partly unwritten. Earlier builds took it.

**Cause.** Its rim has the cliffs that an unwritten block of the same field would have.

**Fix.** A writer leaves out boxes, whose sides lie apart. Zeros that are three cells thick, and whose rim is a staircase [on both sides](half-written-pencil-of-a-scalar-is-taken.md),
are no hole in a scalar. My first rule lacked the thickness, and let through a run of zero bytes that began within a line.
In 400 random fields, all 160 balls and cylinders are taken, and runs and blocks are refused as before.

**Test.** `test_a_mixed_region_of_zeros_is_taken`, and "two blocks" and "last bytes" among the faults, in `tests/system/test_foreign_starts.py`.

**Cost.** A region that is meant to be a box of zeros has the very bytes of an unwritten one, and still needs 1e-30 there.
A hole beside a round region of true zeros passes, unless it crosses half a section. That is open:
`test_a_hole_beside_a_round_region_of_zeros_is_refused` is expected to fail.
