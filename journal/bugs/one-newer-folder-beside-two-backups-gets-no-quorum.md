# One newer folder beside two backups got no quorum

**Found by.** A model that tested the operator's tools.

**How it showed.** The two backups said for ever that they were catching up.

**Cause.** The newer disk's word sent them to join a quorum, but it prevailed only over disks that workers had refuted.

**Fix.** Each disk stores the greatest vouched age that it has seen of each other. A copy that remembers less counts as doubted.

**Test.** `test_newer_folders_prevail_over_backups_that_no_worker_has_seen`.

**Cost and limit.** One more member in `disk.json`, which a folder last written by 0.4.0 lacks, so such a folder behaves as before.
Coordinators that start beside an outdated copy wait until it has set its records aside, or is stopped.
