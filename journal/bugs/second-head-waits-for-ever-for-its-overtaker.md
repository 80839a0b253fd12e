# A job that overtook two made way only for the first

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** The second large job waited for as long as the small one ran.

**Cause.** An attempt remembered one job that it had overtaken.

**Fix.** It remembers them all, up to 1,000.

**Test.** `AJobMakesWayForEachThatItOvertook` in `tests/unit/leader/standing_test.cpp`.

**Cost.** None.
