# The background check began again with each leader

**Found by.** A model that tested saves and repair from outside.

**How it showed.** With a new leader in every period, damage to the last shard was never found.

**Cause.** The check's place was only in the leader's memory, and each leader first waited half a period.

**Fix.** One cursor goes round all shards of all datasets, and the ledger holds the last shard whose check has ended. A
place in each dataset's record was rejected, since it would rewrite a large manifest for each shard. The first version
took the period from the datasets that were old enough to check, an age that depends on the period, so it swung back and
forth; it now counts all of them.

**Test.** `EveryShardIsCheckedThoughNoLeaderLastsForARound` in `tests/unit/leader/repair_test.cpp`.

**Cost.** The ledger gains an optional field, and an idle cluster writes it after each checked shard, at most once in 2
s. The longest round is 6.5 days, so that a new dataset is still reached within a week.
