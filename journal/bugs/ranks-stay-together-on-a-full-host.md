# Two ranks stay on one worker, beside an idle one on the same host

**Found by.** `QueueSchedules`, seed 19.

**How it showed.** A job had put two pencils on one worker when another was stopped. A worker then returned, and the job did not move onto it.

**Cause.** Only a takeover could part the ranks, and the idle worker did not count as having room for one. A takeover needs memory for the old solver
and the new one at once. Growing, which restarts the job, counted its ranks and not its workers, and so saw nothing to gain.

**Fix.** If no idle worker has room for a takeover, such a job grows by a restart, provided that it fits once it has stopped.

**Test.** That seed.

**Cost.** None.
