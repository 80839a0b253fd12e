# A damaged manifest had its snapshot deleted

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** One bit in a lone coordinator's file. The workers deleted the snapshot, and `export` exited 0 without
it.

**Cause.** A large manifest had one copy, its loss was only logged, and a dataset without a manifest counts as rubbish.

**Fix.** A lone coordinator keeps each file twice. If all copies are lost, the leader is given the key. It keeps that
dataset on the workers, even after `accept-loss`, warns in `status`, and refuses exports until the user gives the
dataset up. No file is deleted while any reference is damaged.

**Test.** `ASnapshotWithoutItsManifestIsKeptAndNamedUntilItIsGivenUp` in `tests/unit/leader/losses_test.cpp`;
`WhatIsDamagedInBothCopiesIsNamedAndKept` in `tests/unit/coordinator/damage_test.cpp`.

**Cost.** A lone coordinator needs twice the disk for rows and manifests, and one more durable write for each file.
