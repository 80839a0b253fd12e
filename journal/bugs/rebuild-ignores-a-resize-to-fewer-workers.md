# A rebuild ignored a resize

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** It waited for ever for the old number of workers.

**Cause.** Its size was copied from its job once.

**Fix.** Both its counts are derived from the job whenever the queue looks at it. They stay in its record, since a dozen functions
read a job's size without the cluster at hand.

**Test.** `WeakSaves.ARebuildThatWaitsForWorkersFollowsAResizeOfItsJob`.

**Cost.** None.
