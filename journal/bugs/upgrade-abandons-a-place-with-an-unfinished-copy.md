# An upgrade abandoned a place that had an unfinished copy

**Found by.** A model that tested the operator's tools. It was in no release.

**How it showed.** The job moved to a new place, and `logs` said that the old one had later copies.

**Cause.** 0.4.0's `authors` was no longer read, so the cluster's own claim seemed another's.

**Fix.** Each is read as having begun the latest try.

**Test.** `KeptRecords.KnowTheCopyThatAnEarlierReleaseLeftUnfinished`.

**Cost.** None.
