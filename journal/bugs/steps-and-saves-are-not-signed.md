# Steps and saves were not signed, and a leaked key could not be replaced

**Found by.** A model that read the manual's limits.

**How it showed.** A message between solvers that was altered on its way, with its seal made anew, was delivered. No command
replaced `node.key`.

**Cause.** Those links proved the key only as they opened. Their seals were checksums, which find damage but need no key. The key also
named the cluster on every worker's disk, so a worker with a new one disowned its saves.

**Fix.** Steps and saves are [encrypted and authenticated](../encryption.md), and `cluster rekey` [replaces the key](../replacing-the-key.md)
while jobs run.

**Test.** `tests/system/test_rekey.py` and `tests/unit/messages/cluster_key_test.cpp`, for the key.
