# A coordinator without inodes looked well

**Found by.** A model that tested the operator's tools.

**How it showed.** It could write no file, but `nodes` had no note.

**Cause.** Only free bytes were looked at, and a failed write was dropped.

**Fix.** The failure of its last durable write is part of a coordinator's trouble, whatever the cause. The first version missed the stamp that is written just after a start, which the test showed on a busy machine.

**Test.** `test_a_coordinator_without_inodes_is_named_until_it_has_some`.

**Cost.** None.
