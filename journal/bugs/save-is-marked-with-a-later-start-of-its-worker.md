# A new solver's save could be marked as an earlier release's

**Found by.** A model that followed a lead by reading, and then in the leader's simulation. It was not shown on real processes.

**How it showed.** Workers that were started again with an earlier release, just after a save, were given that save, which
they cannot read. The job should have waited for new workers.

**Cause.** The release was taken from the owner of the first shard as the record was stored. A save waits for the batch before
its own, which can take seconds on slow disks, and by then the owner could have another build. The first suspicion, that the
owner might not be the solver's worker, was wrong.

**Fix.** The release is noted as the save is accepted, while its attempt still runs.

**Test.** `Releases.ASaveKeepsItsReleaseThoughItsWorkersGoBackToAnEarlierOne` in `tests/unit/leader/releases_test.cpp`.

**Cost.** None.
