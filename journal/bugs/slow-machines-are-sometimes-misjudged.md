# Slow machines were sometimes misjudged (open for links)

**Found by.** Earlier runs of the slow-machine tests.

**How it showed.** A machine at a third of its speed was once not found in 35 s. With all links equally full, a sound machine
was named as slow.

**Cause.** A one-core machine counts its waits as busy while its core is, since the core may be moving its messages. If other
programs fill every core, all ranks therefore have the same busy time. Three real workers showed it, each on a core that it
shared with one endless loop, but one with seven: that one's speed stayed at 1.0 for 40 s.

Where every link is full, only the busiest has a queue, which looks like a slow link.

**Fix.** If most ranks are never idle, and wait for longer than they work, the leader compares their work alone. The same trial
then named the worker within 20 s. The fear had been that a healthy job would be shrunk, because the rank that never waits does
its network's work in its working time. But on [separate machines](../slow-machines.md) that work is less than the rest, and a
typical rank idles for half the step, so neither condition holds. With the same load on each core, and with four to eight workers
on one core, every speed stayed between 0.99 and 1.08.

For links no fix is possible short of trying another machine, which is what the leader does. The ranks wait for each other, so all
links carry a step's bytes in each step. A link that is limited to just that rate has a queue, and one with a little to spare has none,
however little. So a cluster whose links are all at that limit, and one in which only the busiest rank's is, give the same
reports until that rank has moved. Sparing the busiest rank would hide its link when that is really slow.

A second model checked that, and found two bounds to it. It is of links that are capped by a token bucket, which passes a step's bytes at once
while they are within the cap. Where the wire itself is the limit, all ranks report long sending times, and one is named only at three times the median.
And it is of what a running job reports. Flooding another rank's link would tell the two clusters apart, but that too is a trial, and would slow the job.

**Test.** `ASlowMachineIsFoundWhileTheOthersSeemBusy` in `tests/unit/leader/stragglers_test.cpp`.
`KnownIssueTheBusiestOfEquallyFullLinksIsNamed` is expected to fail.

**Cost.** None. Under such a load a machine at over half the others' speed is still not found, and a slowdown reads too high: 6
for a true 4, since the kernel favours ranks that have waited.
