# Lost output waited though enough workers were idle

**Found by.** A model that tested the core under faults.

**How it showed.** A running job's snapshot was not rebuilt until it ended.

**Cause.** A rebuild waited for a worker for each pencil, like a new job.

**Fix.** It starts on its job's `min_workers`.

**Test.** `WeakSaves.ARebuildBesideItsJobHoldsUpNoHeadAndStartsOnTheJobsMinimum`.

**Cost.** It may take longer, with pencils sharing workers.
