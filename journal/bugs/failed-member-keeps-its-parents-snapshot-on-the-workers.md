# A cancelled job kept snapshots for its failed followers

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** `archive` exited 0, said that a job was waiting, and never freed the snapshot.

**Cause.** A failed follower counted, since it gets its start if a failed parent is resumed and finishes. A cancelled parent
never does.

**Fix.** A cancelled job has no followers.

**Test.** `a_cancelled_job_keeps_no_snapshot` in `test_only_copies.py`.

**Cost.** None.
