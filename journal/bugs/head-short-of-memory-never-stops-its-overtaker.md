# A head that was short of memory never stopped its overtaker

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** On a shared host, an overtaker held the memory that the head needed. It was never stopped, and
nothing else started either.

**Cause.** Making way counted workers only. With enough of those free, it stopped nobody and barred the queue.

**Fix.** It asks whether the head would have a crew without the overtakers' workers and memory, and then spares each
overtaker that it can.

**Test.** `AnOvertakerGivesBackTheMemoryOfASharedHost` and `OnlyTheOvertakersThatTheHeadNeedsAreStopped` in
`tests/unit/leader/standing_test.cpp`.

**Cost.** None.
