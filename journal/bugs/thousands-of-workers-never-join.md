# Thousands of workers that start at once never join

**Found by.** A run of 9,920 real workers on 496 machines, with one core for each coordinator.

**How it showed.** 1,427 joined in the first seconds, and no more in the next minute. Over two minutes in, the coordinators' cores were still full, and half
of the leader's connections had been closed by their callers. A power cut would have done the same.

**Cause.** There were two. A worker gave up a handshake after 8 s and called again, so a coordinator only ever reached calls that had been given up. And a
coordinator accepted one call in each turn of its network thread, which takes seconds once thousands of workers talk to it.

The simulated workers start a thousand a second, over links that cost nothing, and so showed neither.

**Fix.** Once the coordinator's kernel has taken a call, the worker waits a minute more. A call that nobody takes is still given up after 8 s, so a worker returns
as soon as before when a partition heals. Backing off after every failure would have lost that, and was not built. A listener takes up to 256 calls a turn.

| Cold start, one run each | Joined |
| --- | --- |
| Before, with no job | 1,427 |
| A trial of the longer wait alone | 4,233 after 80 s, and 4,280 after seven minutes |
| Both, on a later build that also surveys less often | All, after 70 s |

**Test.** `LeaderLineTest.KeepsItsPlaceInTheQueueOfABusyCoordinator` and `Switchboard.TakesManyWaitingCallsInEachTurnOfItsThread`.

**Cost.** If a coordinator's machine vanishes in the middle of a handshake, that worker calls it again up to a minute later than before.
