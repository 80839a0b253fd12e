# A hole in etcd's log stalled a lone coordinator

**Found by.** A model that tested the spare log from outside.

**How it showed.** With one zeroed block in the middle of the write-ahead log, there was no leader for minutes.

**Cause.** etcd's database was ahead of what was left of its log, so it took each new entry for one that it had applied.

**Fix.** An etcd that has just started must take a write within its own limit, which is about 5 s. If it answers reads but does not, it is set aside and
filled from the spare log, provided that has all that etcd has.

**Test.** `test_a_hole_in_etcds_log_does_not_keep_it_from_leading` in `tests/system/test_shortened_etcd.py`.

**Cost.** A disk that stalls for 5 s at that moment causes a needless refill, which loses nothing.
