# A queued job went first after an idle worker's reboot

**Found by.** A model that tried the fixes to the queue from outside.

**How it showed.** An extended job that needed every worker waited behind an overtaken head. An idle worker was away for
8 s. The extended job was then the head for good, and the true head's overtaker never made way.

**Cause.** A job that once ran is shown as `paused` while its machines or its save are away. Whether it had lost workers
was read from that state.

**Fix.** The leader records that a job has been queued since its last attempt, and such a job has lost no workers,
whatever its state.

**Test.** `AQueuedJobThatOnceRanGainsNothingWhileAMachineIsAway` in `tests/unit/leader/standing_test.cpp`.

**Cost.** The leader's records gain the optional `was_queued`.
