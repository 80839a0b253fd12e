# Two exports that began together shared a prefix

**Found by.** A model that tested the clients and connectors.

**How it showed.** Both exited 0, and the prefix held files of two jobs.

**Cause.** The mark was written without a condition, and the only lock was in each one's own staging folder.

**Fix.** The claim is a conditional write. That alone would still let two exports of one job mix two saves. So each
writer also takes a numbered turn in the bucket (`PlaceLock`), and checks it before each file and after the last.

As in a folder, a writer that is frozen for over 20 s loses its turn. A request that it had already begun can still
arrive.

The first version once refused the successor of a killed archive, in one of eight seeds of the mixed test. A turn that
arrives after the listing gives that refusal, so one from the same staging folder is now passed over (`the_late_request`).

**Test.** `of_two_jobs_exports` and `a_second_writer_is_refused` in `test_results_in_s3.py`.

**Cost.** Two small reads for each file, and three small requests every 4 s. After a kill or a failure, a command from
another folder waits 20 s.

**Since 0.6.0,** the writers [agree on one of them](../one-content-for-a-name.md), with no lock or condition.
