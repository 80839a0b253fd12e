# `user remove` removed the user, and exited 2

**Found by.** A model that tested the fixes to orders and result folders from outside.

**How it showed.** In 3 of 30 rounds in which the leader froze, the user was gone and the command said there was no such user.

**Cause.** A command that makes its order anew, after [another has come first](given-up-order-undoes-a-later-one.md), forgot
that an earlier try might have taken effect.

**Fix.** It remembers that.

**Test.** `test_a_removal_that_was_in_doubt_and_overtaken_succeeds` in `tests/system/test_late_and_split.py`.

**Cost.** None.
