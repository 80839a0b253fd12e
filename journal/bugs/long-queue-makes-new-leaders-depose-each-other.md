# With a long queue, new leaders deposed each other

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** With 14,001 jobs, one crash left no leader for 30 s.

**Cause.** A leader that was still reading the records heard no workers, and was taken to be cut off from them.

**Fix.** Its greeting says that it is loading. That left 13 to 17 s for 285 MB, of which 9 s were etcd's JSON and 5.5 s
the decoding of cases. Both now run in four lanes, and the followers' checks wait meanwhile: 6 s, on four shared cores.

**Test.** `test_a_leader_that_is_still_reading_the_records_is_not_deposed` in `tests/system/test_sick_coordinators.py`.

**Cost.** None.
