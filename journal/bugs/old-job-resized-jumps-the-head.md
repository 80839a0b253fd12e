# Time spent running counted as waiting

**Found by.** A model that tried the fixes to the queue from outside.

**How it showed.** A running job that was 10 s older than the head was resized from one worker to three. It took the
idle ones and never made way.

**Cause.** A job's score fell with the time since it was submitted, so it came before the head and had passed nobody.
The same held after `resume` and `extend`. The test of [the earlier
fix](resize-takes-the-workers-that-the-head-waits-for.md) gave the head to another user, which hid this.

**Fix.** The time counts from when the job last asked for workers: when it was submitted, resumed, extended after it had
finished, or resized beyond what it had. So do the ten minutes after which the head takes spares.

**Test.** `TimeSpentRunningOrStoppedDoesNotCountAsWaiting` in `tests/unit/leader/standing_test.cpp`.

**Cost.** A queued job that is paused and resumed begins its wait again. The leader's records gain the optional
`asked_again`.
