# The older generation's save was never read back

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** It stayed listed, although it was damaged.

**Cause.** The scrubber took manifests from the leader, which no longer has that save's.

**Fix.** It reads each generation's index, and any workers check a save that the cluster no longer has. A damaged one is dropped
at once.

**What failed.** At first the workers refused, since they serve no request about a dataset that they have just deleted.

**Test.** `test_the_older_save_is_read_back_until_there_is_a_verdict` in `tests/system/test_kept_doubts.py`.

**Cost.** One more save of each job is read in each round.
