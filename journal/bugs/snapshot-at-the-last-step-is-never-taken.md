# What was due at the last step's time was never taken

**Found by.** A model that tested the clients from outside.

**How it showed.** With `dt = 0.1` and 10 steps, a snapshot at time 1 was accepted and not taken. With `end_time = 1`
the job took 11 steps.

**Cause.** The time is a sum, 0.9999999999999999 here. Only some of the comparisons allowed for that.

**Fix.** All use `with_rounding`: the end, snapshots, planes and the statistics' start. A save says whether its planes
were recorded by that rule, so that a job which an earlier release saved just short of an even time still gets that
record.

**Test.** `tests/system/test_rounded_times.py`, and `Records.AnEvenTimeThatAnEarlierReleaseStoppedJustShortOfIsNotLost`.

**Cost.** A job with a fixed `dt` may end one step sooner than in 78634f5.
