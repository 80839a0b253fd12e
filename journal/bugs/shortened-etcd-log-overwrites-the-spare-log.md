# A lone coordinator believed an etcd that had lost changes

**Found by.** A model that tested the spare log from outside.

**How it showed.** After a power cut, the last block of etcd's write-ahead log read as zeros. An acknowledged job vanished
without a word, and its id was used again. The spare log had it, and was overwritten.

**Cause.** etcd takes zeros for the end of its log, and opens. The spare log was used only if etcd exited or failed a checksum.

**Fix.** Each change in the spare log has the count of transactions, which now goes on through a refill. Whenever etcd starts,
the two are compared before any term begins. One missing change is committed, since any crash can leave that. If more are
missing, or the head is damaged, etcd is set aside and filled again. A spare log that is the older is passed over. Terms were
no use for the comparison: each start of old records raises theirs.

**Test.** `test_the_spare_log_outlasts_an_etcd_that_has_lost_changes` and
`test_a_last_change_that_etcd_lacks_is_taken_from_the_spare_log` in `tests/system/test_shortened_etcd.py`.

**Cost.** A start reads the spare log, and makes one more write. Putting back an old `etcd/` alone no longer goes back in time.
