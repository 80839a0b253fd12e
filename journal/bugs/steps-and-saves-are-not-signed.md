# Steps and saves are not signed, and a leaked key cannot be replaced (open)

**Found by.** A model that read the manual's limits.

**How it showed.** A message between solvers that is altered on its way, with its seal made anew, is delivered. No command
replaces `node.key`.

**Cause.** Those links prove the key only as they open. Their seals are checksums, which find damage but need no key.

**Fix.** None, since neither breaks a promise. The guarantees hold while machines crash, pause, restart or lose their network, and
damage on the way is found by the seals. This takes an attacker on the cluster's network, or one who has read a secret file. The
manual says only that these links prove the key as they open, and nowhere that the key can be changed. It also names the cluster
on every worker's disk, so replacing it would need a migration. Signing would be a new protocol,
which old and new workers would have to agree on during an upgrade, and was left out as a feature. A pack moves a job
to a new cluster with a new key.

**Test.** `TcpMesh.KnownIssueAMessageThatIsAlteredAndSealedAgainIsDelivered`, and `test_a_renewal_ends_a_leaked_node_key`
in `tests/system/test_operating.py`. Both are expected to fail.
