# Only the first altered part was fetched again

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** With p scaled in place in two parts, a repeat mended one and exited 0.

**Cause.** A part counted as unchanged if it was no newer than the XDMF file, which every part writes again.

**Fix.** Each part has an empty stamp of its own. I first put the stamps among the parts, which broke a test that lists
that folder, as users would. They are in a hidden folder beside it.

**Test.** `test_each_part_that_was_changed_is_fetched_again` in `tests/system/test_repeated_results.py`. It fails on
78634f5.

**Cost.** Parts that an earlier build wrote are fetched once more.
