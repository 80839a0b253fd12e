# A restored snapshot honoured a revoked token, unnoticed

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** The removed user could submit again, and no worker objected.

**Cause.** Changes of users did not advance the mark that workers remember.

**Fix.** A batch is committed after each, before the answer.

**Test.** `test_records_that_lack_only_changes_of_users_are_known_to_be_old` in `tests/system/test_restores.py`.

**Cost.** One more commit for each change of a user.
