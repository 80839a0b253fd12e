# The parts of a pack had two cases

**Found by.** A model that tested the fixes to orders, uploads, holds and packs from outside. It had first been judged no bug.

**How it showed.** Parts packed before and after an `amend` were taken as one pack, and the unpacked job's case depended
on which came last. The flow was the same in both.

**Cause.** Neither the leader's transfer nor the pack's id covered the case.

**Fix.** The case is now among the contents of a pack's transfer, so the later part is refused with status 3.

That left a whole pack of which only some parts were written again. Putting the case in the id would have made stored
packs unreadable, so each index now has the case's edition beside it. `pack` and `unpack` refuse parts whose editions
differ. A pack made after an `amend` at the same step also unpacks as a new job, where it was taken for the earlier one.

**Test.** `test_the_parts_of_a_pack_are_of_one_case` and `test_packs_from_before_and_after_an_amend_are_two` in
`tests/system/test_late_and_split.py`, and `ThePartsOfAPackAreOfOneCase` in `tests/unit/leader/late_tries_test.cpp`.

**Cost.** After an `amend`, `extend` or `resize` between parts, or an upgrade of the leader, all must be packed again.
