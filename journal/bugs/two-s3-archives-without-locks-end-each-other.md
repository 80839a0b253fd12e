# Without file locks, two archives to S3 emptied each other's staging folder

**Found by.** A model that tested the clients and connectors.

**How it showed.** Both failed. By reading, the first could also have sent nothing and then had the cluster forget it.

**Cause.** The staging folder was guarded by `flock` alone.

**Fix.** It has a `PathLock`, which is checked around every sending. Sending an empty folder fails.

**Test.** `a_second_writer_is_refused` in `test_results_in_s3.py`.
