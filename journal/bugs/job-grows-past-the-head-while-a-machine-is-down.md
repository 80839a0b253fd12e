# A job grew past the queue's head while a machine was down

**Found by.** Reading, and then the queue's seeded schedules.

**How it showed.** The head lacked one machine, which was down. A running job grew onto the idle workers. When the machine
returned, the head went on waiting for as long as that job ran.

**Cause.** A machine counted as up for ten minutes after its loss, by the leader's own clock. So it also ceased to count at
any change of leader.

**Fix.** It counts until it is drained or removed. Taking the added workers back instead would have stopped the job a
second time, and made it another realisation again.

**Test.** `AJobDoesNotGrowPastTheHeadWhileAnIdleWorkerIsDown` in `tests/unit/leader/standing_test.cpp`.

**Cost.** While a waiting job lacks only dead machines, the workers that it would need stay idle unless other waiting jobs
take them. `drain` of the dead machines ends that.
