# A pinned job accepted a minimum that had no effect

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** `resize --min-workers` exited 0, and the job stopped at the next loss.

**Cause.** Only the case file had that check.

**Fix.** `resize` refuses it too.

**Test.** `Standing.APinnedJobCannotBeGivenAMinimumThatWouldHaveNoEffect`.

**Cost.** None.
