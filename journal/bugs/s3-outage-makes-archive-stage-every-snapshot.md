# With S3 away, an archive staged every snapshot

**Found by.** A model that tested the clients and connectors.

**How it showed.** Its staging folder held 12 snapshots, where the manual promises one.

**Cause.** A failure to send a snapshot was taken for a failure to read it, after which the others are tried.

**Fix.** Such a failure ends the pass.

**Test.** `stages_no_more_snapshots` in `test_results_in_s3.py`.
