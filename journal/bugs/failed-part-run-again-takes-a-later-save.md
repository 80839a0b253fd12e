# A part gets a later save than one whose end went unheard (open)

**Found by.** A model that tested the fix for [parts that began again](parts-that-begin-again-are-of-two-saves.md) from outside.
0.2.0 has it too.

**How it showed.** Part 2 finished while cut off, and part 1 failed. Run again alone, part 1 exited 0 with a later save. `check`
rejects the field.

**Cause.** The leader never heard that part 2 was done, and forgot it once its hold had lapsed.

**Fix.** None was tried. The failed part's message now advises running all the parts again, which works.

**Test.** `test_a_part_is_refused_beside_one_whose_end_went_unheard` is expected to fail.

**Cost.** None.
