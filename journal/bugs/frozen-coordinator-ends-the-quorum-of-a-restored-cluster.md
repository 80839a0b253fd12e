# Open: a coordinator that was frozen during a restore ends the restored cluster's quorum

**Found by.** A model that tested the fixes for restored and moved coordinators.

**How it showed.** Two coordinators and the workers were restored while the third was frozen. When it went on, the two restored etcds panicked
and there was no quorum. In another run the third led beside their leader, and denied a finished job.

**Cause.** [Forks are kept apart](third-coordinator-ends-the-quorum-of-a-restored-cluster.md) by coordinators that decline to start etcd.
An etcd that still runs has the same ids and certificates as before, and speaks first.

**Fix.** None yet, and none was tried. Stopping etcd sooner would only narrow the race. The restored members need an identity that the old one
cannot use, without shutting out a coordinator that was merely off while the others' folders were moved.

**Test.** `test_an_etcd_that_was_frozen_during_a_restore_is_kept_out`, which is expected to fail.
