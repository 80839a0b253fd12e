# An orderly stop of a worker cost its job its place

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** After SIGTERM to a worker, its job went to the back of the queue and did not resume when the machine
returned. After SIGKILL it did.

**Cause.** Only a job shown as `recovering` or `paused` counted as having lost machines, and an orderly stop is no
failure.

**Fix.** Any job that has stopped without being queued again counts, unless it has been resized beyond what it had.

**Test.** `AJobThatLostAMachineToADrainGoesFirst` in `tests/unit/leader/standing_test.cpp`.

**Cost.** Such a job is shown as `paused` with `waits`, where it was `queued`.
