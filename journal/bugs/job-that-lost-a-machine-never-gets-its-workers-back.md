# A job that lost a machine never got its workers back

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A job on all four workers lost one and paused. A queued job took another. When the machine returned,
the first stayed paused beside three idle workers for as long as the second ran.

**Cause.** Only the head of the queue could be overtaken, and a job that could not run at all was skipped before it
could become the head.

**Fix.** Every waiting job keeps its place in the order, ready or not. An attempt records all those that it went past
(`AttemptRecord::passed`), and makes way for any of them that becomes the head.

**Test.** `AJobThatLostAMachineGetsItsWorkersBackWhenThatReturns`, `AJobWhoseSaveIsOutOfReachGetsItsWorkersBackToo` and
the seeded `NoJobThatCouldRunIsStuckInSeededSchedules` in `tests/unit/leader/standing_test.cpp`. My first seeded check
passed on the old logic, because it counted only jobs that were submitted after it had seen the head. It now fails there
at seed 11.

**Cost.** An attempt's record names up to 1,000 jobs. A job that fails again and again stops its overtakers, at a save,
for each new try.
