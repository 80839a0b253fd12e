# A killed archive left a snapshot out of its series for good

**Found by.** A model that tested the clients and the numbers that they give, from outside.

**How it showed.** Run again, `archive --aligned` exited 0 with one of two snapshots in `series.xdmf`.

**Cause.** The series was written only after new snapshots, and the cluster had none left.

**Fix.** It is also written once at every start, and under the folder's lock.

**Test.** `test_an_archive_that_is_run_again_completes_its_series` in `tests/system/test_repeated_results.py`. It fails
on 78634f5.

**Cost.** None.
