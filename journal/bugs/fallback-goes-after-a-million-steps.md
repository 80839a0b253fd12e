# The safe save goes once a job is a million steps further on (open)

**Found by.** The model that rewrote the fallback, by reading. It is the one exception to [its rule](../fallback-rule.md).

**How it showed.** A job that has only weak saves for a million steps lets go of its fallback. `protection` stays true,
but the loss of its few disks then loses the job.

**Cause.** A replay is checked against the rows that were shown, and the leader holds all of those in memory.

**Fix.** None was tried. The leader would have to fetch old rows from the store as a replay reaches them, and its logic
does no I/O. Without a bound, one job on a cluster that stays short of workers would use up the leader's memory.

**Test.** `WeakSaves.KnownIssueTheSafeOneGoesAfterAMillionSteps`, which is expected to fail.

**Cost.** None.
