# One newer folder beside two backups got no quorum

**Found by.** A model that tested the operator's tools.

**How it showed.** The two backups said for ever that they were catching up.

**Cause.** The newer disk's word sent them to join a quorum, but it prevailed only over disks that workers had refuted.

**Fix.** Each disk stores the greatest vouched age that it has seen of each other. A copy that remembers less counts as doubted.

**Test.** `test_newer_folders_prevail_over_backups_that_no_worker_has_seen`.

A folder that 0.4.0 wrote last lacks those, and at first behaved as before. It now takes the ages that it has witnessed for them, and
a copy answers with the age at which 0.4.0 left it. Guessing the vouched ages from the witnessed ones would have condemned sound
folders that had run for a while without workers.

**Cost and limit.** Two more members in `disk.json`. Backups that 0.4.0 itself has run without workers still pass for the newer.
Coordinators that start beside an outdated copy wait until it has set its records aside, or is stopped.
