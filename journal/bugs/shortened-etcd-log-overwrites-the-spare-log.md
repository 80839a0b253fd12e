# A lone coordinator believes an etcd that has lost changes (open)

**Found by.** A model that tested the spare log from outside.

**How it shows.** After a power cut, a block of etcd's write-ahead log reads as zeros. If it is the last, an acknowledged
job can vanish without a word, and its id is used again. The spare log had it, and is overwritten. If it is an earlier one,
there is no leader for about 5 s for each lost entry. Stopping the coordinator and moving `etcd/` away ends that.

**Cause.** etcd takes zeros for the end of its log, and opens. The spare log is used only if etcd exits or fails a checksum.

**Fix.** None; it was found too late. The spare log should hold the count of transactions, and fill etcd again if it is
ahead, or if etcd takes no change for long.

**Test.** `test_the_spare_log_outlasts_an_etcd_that_has_lost_changes` in `tests/system/test_shortened_etcd.py` is expected
to fail. No test shows the wait.
