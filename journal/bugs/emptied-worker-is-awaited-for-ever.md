# A lone coordinator awaited a worker that had returned with an empty disk (open)

**Found by.** The full suite, in which the test of a stored study failed once.

**How it showed.** After a stop of everything, `cluster up` waited to hear from a worker that was running, and gave up.

**Cause.** The worker had a new disk and port, so it had to wait until its namesake was found dead. Another program had the
old port, as a machine that drops packets would, so no probe found that. And the leader's clock stands still while it awaits
witnesses, so the namesake never fell silent. It mattered once most workers had to call.

**Fix.** I let the newcomer's heartbeat reach the count of witnesses, and undid that: it widened
[a worse bug](empty-namesake-ends-the-wait-for-a-live-witness.md). `accept-loss` ends the wait. The stored study's test now
keeps other tests off its workers' old ports.

**Test.** `test_a_worker_returns_with_an_empty_disk_though_its_old_port_answers` in `tests/system/test_power_cuts.py` is
expected to fail.
