# An unpacked branch started from an unconverted field

**Found by.** A model that tested packs from outside.

**How it showed.** A branch of a Couette flow, with walls twice as fast and its scalar spelt `Heat`, was packed while it
waited in the queue. Unpacked, it began with its parent's speeds and without the parent's scalar.

**Cause.** `spec_in` copied the packed record member by member, and `conversion` had been added to the record but not to
that list. The solver takes a job without one for an earlier release's.

**Fix.** The whole record is kept, and what had a meaning only in the old cluster is reset, so a new member travels by
default. Packs always held the conversion, so old packs now unpack rightly.

**Test.** `test_a_packed_branch_is_converted_as_it_would_have_been` in `tests/system/test_packed_branches.py`.

**Cost.** None.
