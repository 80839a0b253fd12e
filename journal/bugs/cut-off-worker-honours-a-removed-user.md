# A worker that is cut off honours a removed user's right (open)

**Found by.** The model that made revocations end rights, by reading the code.

**How it showed.** A user was removed while a worker did not hear from the leader. With a right given before, a command
still fetched that job's field from the worker. A right lasts ten minutes.

**Cause.** A worker learns of a revocation only from the leader's orders.

**Fix.** None yet, and none was attempted. A worker could refuse all clients while it has no leader, but transfers would
then stall at every election.

**Test.** `test_a_right_that_a_removed_user_has_kept_is_void` in `tests/system/test_late_and_split.py`, whose second form
is expected to fail.
