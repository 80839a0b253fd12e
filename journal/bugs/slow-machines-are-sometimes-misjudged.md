# Slow machines are sometimes misjudged (open)

**Found by.** Earlier runs of the slow-machine tests.

**How it showed.** With all links equally full, a sound machine was named as slow. One at a third of its speed was once
not found in 35 s.

**Cause.** Where every link is full, only the busiest has a queue, which looks like a slow link. The cause of the second
is not known. The guess is that other work on the host made the ranks that waited seem busy throughout.

**Fix.** None. The first cannot be mended from what the leader is told: until the machine has been left, its timings are those
of a slow link. For the second, the leader could fall back on each rank's time outside its waits when all seem busy. But a
one-core machine does much of its network's work during those waits, which is why they are counted. A healthy job could
then be shrunk, and so get other bits, and that could not be ruled out without separate machines.

**Test.** Expected to fail, in `tests/unit/leader/stragglers_test.cpp`: `KnownIssueTheBusiestOfEquallyFullLinksIsNamed`,
and `KnownIssueASlowMachineIsMissedWhileTheOthersSeemBusy`. Both give the leader simulated timings. The second shows
that the guess would explain the miss, not that it was the cause.

**Cost.** None so far.
