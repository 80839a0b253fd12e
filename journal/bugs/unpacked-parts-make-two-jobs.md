# Parts that were unpacked one by one made two jobs

**Found by.** A model that tested the fixes to orders and result folders from outside.

**How it showed.** Parts with different editions, or one with none, each made a job that waited for the other's part.

**Cause.** My fix for [parts of two cases](pack-parts-of-two-cases.md) put the edition into the id of the request.

**Fix.** It goes beside the id. The leader refuses a part of another edition, and takes one that has none.

**Test.** `test_packs_from_before_and_after_an_amend_are_two` in `tests/system/test_late_and_split.py`.

**Cost.** None.
