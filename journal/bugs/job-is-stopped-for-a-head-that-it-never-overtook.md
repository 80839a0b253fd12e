# A job was stopped for a head that it never overtook

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A job that had been overtaken, and had since run to its end, was extended. Another user's job was
stopped for it.

**Cause.** The overtaker's record never lapsed, and any overtaker was stopped for any head.

**Fix.** Each entry has the waiting job's attempt, and lapses when that job starts. Only jobs that passed the present
head make way.

**Test.** `AJobIsNotStoppedForOneThatHasHadItsTurn` in `tests/unit/leader/standing_test.cpp`.

**Cost.** None.
