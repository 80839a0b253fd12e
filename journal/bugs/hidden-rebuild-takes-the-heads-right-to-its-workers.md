# A rebuild that could not start hid the head of the queue

**Found by.** A model that tested the core under faults.

**How it showed.** Nobody made way for the job in place 1.

**Cause.** The rebuild was the head until its own job ended.

**Fix.** It is the head only if it will soon have its workers.

**Test.** `WeakSaves.ARebuildBesideItsJobHoldsUpNoHeadAndStartsOnTheJobsMinimum`.

**Cost.** None.
