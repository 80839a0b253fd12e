# One probe added a shard on every rank with every save

**Found by.** A model that audited 0.3.0 for a month on 4,000 machines.

**How it showed.** The leader's memory, the workers' files and the time to change leader grew with each save, unless `archive` ran.

**Cause.** Every rank stored its part of the pressure's mean, and nothing ever joined one save's records to another's.

**Fix.** The mean is summed over the job, so only ranks with records write any, and [workers join the datasets](../joined-records.md).

**Tests.** `joins_test.cpp`, `joining_test.cpp`, `test_joined_records.py`, and `Observers.GiveRecordsOnlyOnTheRanksThatKeepSome`.
