# A lone coordinator awaited a worker that had returned with an empty disk

**Found by.** The full suite, in which the test of a stored study failed once.

**How it showed.** After a stop of everything, `cluster up` waited to hear from a worker that was running, and gave up.
Also, if the only worker that had been up returned empty, the coordinator waited for one that it had as dead.

**Cause.** The worker had a new disk and port, so it had to wait until its namesake was found dead. Another program had the
old port, as a machine that drops packets would, so no probe found that. And the leader's clock stands still while it awaits
witnesses, so the namesake never fell silent. The second came from a flag that was not updated for a new disk.

**Fix.** At first I let any namesake strike the name off, and undid that: it widened
[a worse bug](empty-namesake-ends-the-wait-for-a-live-witness.md). A name is no evidence. Now a disk is given up only if another
calls from its own folder on its own machine, and the records are not a known copy. The flag is gone.

**Test.** `test_a_worker_returns_with_an_empty_disk_though_its_old_port_answers` in `tests/system/test_power_cuts.py`, and
`RollCall.ADeadWorkerIsNotAwaitedBecauseTheOthersFoldersWereEmptied`.

**Cost.** None. A snapshot of a volume beside workers whose disks are not mounted
[cannot be told from this](../leads/limits-coordinators.md#snapshots-of-volumes).
