# Slow disks on all coordinators stopped commands

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** At 1 s an `fsync`, commands failed or took tens of seconds.

**Cause.** The limits of time were fixed. Reads timed out, the leader doubted itself and dropped its workers, and the
others deposed it.

**Fix.** They stretch with the time that a majority's disks take for a durable write, beyond 0.4 s. `status` then took
at most 3.6 s. etcd's own limits did not need to change. Saves stay slow: a job of 1,500 steps a second saved every 20
s, behind its rows.

On a busy machine the check later failed in two runs of six, once with no leader for two minutes after a start. That run's
logs were not kept. Others showed that a disk's speed was measured only once its coordinator had a quorum, for which it
waited a fixed 3 s. It is now measured first, and that limit stretches too. Four runs of four then held. No test shows this
part, and so few runs do not prove it the cause.

**Test.** `test_a_leader_waits_longer_for_a_quorum_whose_disks_are_slow` in `tests/system/test_sick_coordinators.py`.

**Cost.** On such disks a dead leader is replaced later, in the same proportion.
