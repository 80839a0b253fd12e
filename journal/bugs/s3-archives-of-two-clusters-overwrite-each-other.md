# Two clusters' archives overwrote each other in S3

**Found by.** A model that tested the clients and connectors.

**How it showed.** Each had a job 1 that began in the same second, and so the same folder name. Both archives exited 0,
and the first job's output was nowhere.

**Cause.** Ownership was checked in the empty staging folder. The bucket's mark was overwritten unread.

**Fix.** `S3Output` makes one claim for both commands. It writes the mark only if there is none, and reads it back. The
folder's name stays, since users' programs compute it.

**Test.** `refuses_the_prefix_of_another_clusters_job` in `test_results_in_s3.py`.

**Cost.** An archive's keys must now allow listing and reading.
