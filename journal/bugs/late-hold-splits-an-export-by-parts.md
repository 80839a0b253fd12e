# A late hold split an export by parts

**Found by.** A model that tested the fixes to orders, uploads, holds and packs from outside.

**How it showed.** After 4 s of lost packets, part 1 of 2 succeeded with its second try. TCP then delivered the first,
and part 2 got a later save. Both exited 0, and the index did not open. A pack in parts could not be unpacked.

**Cause.** A hold ignored its key, so the late try looked like a finished part run again, which begins a new transfer.

**Fix.** A hold's id now ends in the mark of its request, and the transfer's record lists the holds that have been
released. A request for one of those is refused, and its renewal or release no longer counts. A key alone would not do,
since a part that is refused asks again with new keys. So the commands give each run of a part a `request_id`.

**Test.** `test_a_hold_that_arrives_again_does_not_split_an_export` in `tests/system/test_late_and_split.py`, and
`tests/unit/leader/late_tries_test.cpp`.

**Cost.** Nine bytes in the job's record for each of a transfer's last 1,000 parts, and a commit when a part fails.
