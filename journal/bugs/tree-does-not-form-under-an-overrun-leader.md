# The tree does not form again under an overrun leader

**Found by.** A run of 9,920 real workers, with one core for each coordinator.

**How it showed.** Two minutes after a change of leader, 9,296 workers still talked to it without a relay. The follower's core was full too, so they were searching.

**Cause.** Every worker calls a new leader directly, and one pass over them took it longer than a heartbeat's period. Three things then kept the queue full.

1. A worker moved to its relay only when the leader owed it no answer, which was never.
2. The first orders of a term made each worker send another heartbeat at once, before its relay had greeted it. That was a second pass.
3. A worker below a relay allowed for the backlog that the relay had last had with orders, which was that of the term's first moments. It soon doubted the leader, and joined the queue again.

I reproduced it with 4,160 simulated workers. A preloaded library made the new leader sleep 1.2 ms for each packet from or to a worker, and the follower 0.2 ms.
The machine was loaded, so one pass took about 25 s.

| One run each | After the leader was killed |
| --- | --- |
| Before | At 65 s the leader still had 750 packets a second, and the follower 500 |
| With the first mended | No better at 59 s. The backlog had grown to 25 s |
| With all three | The tree stood after one pass. From 31 s on the leader had 25 packets a second, and the follower none |

Ignoring the answers to a worker's earlier session, in addition, gained nothing.

**Fix.** A worker moves as soon as its relay greets it, and sends its inventory again if that was on its way. Its heartbeat waits up to half a second for the greeting.
A relay passes down any backlog that a coordinator tells it of, and the longest holds until the next orders.

**Test.** `OverrunLeader.*` in `tests/unit/worker/tree_node_test.cpp`. The fix has not run on thousands of real workers.

**Cost.** News can be half a second late when a worker's new relay is out of reach.

**Open.** With the follower as slow as the leader, nobody told the later workers of the backlog within 12 s. They seem to have opened their links again, and the tree was only forming after a minute.
