# A replaced coordinator that returned threw its successor out of etcd

**Found by.** A model that tested the operator's tools.

**How it showed.** A new machine took a coordinator's host name, and then the old one booted. Each removed the other from etcd
every few seconds, without end. If another coordinator failed meanwhile, there was no quorum.

**Cause.** A coordinator that joins removes the member at its own address, and never asked whether that address leads to it.

**Fix.** Each greeting says which process its sender reaches at the others' addresses. A coordinator starts no etcd, and removes
nobody, while they reach another under its name, and its log says so. Greeting its own address would not do: a machine may know
its name as 127.0.1.1, or be unable to reach itself through address translation. One that nobody reaches joins as before. So an
old machine that boots just while its successor is down still takes its place, once, until the successor is back.

**Test.** `test_a_replaced_one_that_returns_leaves_its_successor_alone` in `tests/system/test_moved_coordinators.py`.

**Cost.** A coordinator that starts again at once may wait for the others' next greeting, which takes 0.2 s as a rule.
