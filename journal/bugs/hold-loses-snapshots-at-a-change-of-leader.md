# A hold lost archived snapshots at a change of leader

**Found by.** A testing model that read the code, and did not reproduce it. The test did.

**How it showed.** A snapshot that was archived under a hold went a minute after a change of leader, though the hold was
renewed.

**Cause.** Only the old leader knew that the hold had listed it.

**Fix.** A renewal keeps all that the new leader found, up to the hold's save.

**Test.** `AHoldKeepsAnArchivedSnapshotThroughAChangeOfLeader` in `tests/unit/leader/transfers_test.cpp`.

**Cost.** None.
