# A crash let a job grow past the head

**Found by.** A model that tried the fixes to the queue from outside.

**How it showed.** A job on one worker wanted three, and was not let grow since the head waited. When its worker
restarted it took all three, and never made way.

**Cause.** The limit on growing applied only to planned restarts.

**Fix.** It applies after a failure too, and to a job that has lost machines and starts from the queue.

The rerun showed a second way. While any machine was down, the head seemed unable to run beside the job, which was then
let grow. A machine now counts for ten minutes after it went down
(`AJobDoesNotGrowPastTheHeadWhileAnIdleWorkerReboots`). After that, or once the leader has changed, it does not.

**Test.** `AFailureIsNoWayToGrowPastTheHead` in `tests/unit/leader/standing_test.cpp`. It covers the first of the two.
My first version passed without the fix: its job had unsaved steps, so the restart that could have grown was a planned
one, after catching up.

**Cost.** A job that had shrunk stays small after another failure, if a waiting job could run beside it.
