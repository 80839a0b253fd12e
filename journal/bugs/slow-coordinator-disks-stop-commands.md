# Slow disks on all coordinators stopped commands

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** At 1 s an `fsync`, commands failed or took tens of seconds.

**Cause.** The limits of time were fixed. Reads timed out, the leader doubted itself and dropped its workers, and the
others deposed it.

**Fix.** They stretch with the time that a majority's disks take for a durable write, beyond 0.4 s. `status` then took
at most 3.6 s. Saves stay slow: a job of 1,500 steps a second saved every 20
s, behind its rows.

On a busy machine the check later failed in two runs of six, once with no leader for two minutes after a start. That run's
logs were not kept. Others showed that a disk's speed was measured only once its coordinator had a quorum, for which it
waited a fixed 3 s. It is now measured first, and that limit stretches too. Four runs of four then held, but no test
shows that part, and it was not the whole cause.

etcd's own limit did matter. A vote takes two writes, one after the other, and a candidate gives up after 1 to 2 s. Three bare
etcds at 1 s an `fsync` had 2 and 4 candidacies before one won. At 2 s they had 24 and no leader in 70 s; with a limit of 5 s they
had 2. So at 1 s an election is a matter of luck. Now, after 20 s with no quorum though enough coordinators answer, each starts its
etcd again with a limit that fits the disks, if that is at least twice as long. It goes back likewise after 2 s. The failed
runs' logs are gone, so that they failed in this way is an inference.

**Test.** `test_a_leader_waits_longer_for_a_quorum_whose_disks_are_slow` in `tests/system/test_sick_coordinators.py`,
and `tests/system/test_slow_elections.py`, which had no leader for 180 s before. No test shows the way back to the short limit.

**Cost.** On such disks a dead leader is replaced later, in the same proportion. The first election after they recover
can take some seconds longer.
