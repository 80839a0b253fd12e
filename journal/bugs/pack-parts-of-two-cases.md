# The parts of a pack had two cases

**Found by.** A model that tested the fixes to orders, uploads, holds and packs from outside. It had first been judged no bug.

**How it showed.** Parts packed before and after an `amend` were taken as one pack, and the unpacked job's case depended
on which came last. The flow was the same in both.

**Cause.** Neither the leader's transfer nor the pack's id covered the case.

**Fix.** The case is now among the contents of a pack's transfer, so the later part is refused with status 3.

**Still open.** If a pack was whole, and only some of its parts are written again after an `amend`, `unpack` joins them
with the old ones. Putting the case in the id would make stored packs with two cases unreadable.

**Test.** `test_the_parts_of_a_pack_are_of_one_case` in `tests/system/test_late_and_split.py`, whose second form is
expected to fail, and `ThePartsOfAPackAreOfOneCase` in `tests/unit/leader/late_tries_test.cpp`.

**Cost.** After an `amend`, `extend` or `resize` between parts, or an upgrade of the leader, all must be packed again.
