# Others' exports split an export by parts

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** Sixteen other users fetched a part between one user's two parts, which were then of two saves.

**Cause.** A job remembered 16 transfers of all users together, and dropped the oldest.

**Fix.** Each user has 16. Only one that is over is dropped, and a seventeenth under way is refused.

**Test.** `OneThatIsUnderWayIsNotForgottenForOthers` in `tests/unit/leader/transfers_test.cpp`.

**Cost.** A job's record grows with the number of users who fetch it by parts.
