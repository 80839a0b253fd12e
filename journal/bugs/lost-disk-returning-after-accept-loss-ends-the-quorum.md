# A disk that came back after its loss was accepted ended the quorum

**Found by.** A model that tested the first fixes of the coordinators' store from outside.

**How it showed.** After a sole survivor and `accept-loss`, the third machine booted with its disk. No coordinator
served again.

**Cause.** It was still a member of etcd, and no witness knew a greater age of it, so two contradicting logs met.

**Fix.** A survivor removes the members that are absent once it has a quorum. The age of an empty disk that takes a lost
one's place leaps, so the lost one counts as old.

**Test.** `test_a_disk_that_returns_after_its_loss_was_accepted_joins_afresh` in `tests/system/test_restores.py`.

**Cost.** None.
