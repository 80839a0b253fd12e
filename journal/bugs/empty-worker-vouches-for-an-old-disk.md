# A worker with an empty disk vouched for an old coordinator's disk

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** Two stale coordinators made a quorum, against the third that had the records.

**Cause.** Any worker that called counted as a witness, even with nothing to testify.

**Fix.** Only one that remembers the disks' ages counts. A disk that is known to be a copy needs all the workers, or the
third coordinator.

**Test.** `test_a_worker_with_an_empty_disk_is_no_witness_for_two_coordinators` in `tests/system/test_restores.py`.

**Cost.** Two coordinators whose workers all have new disks wait for the third.
