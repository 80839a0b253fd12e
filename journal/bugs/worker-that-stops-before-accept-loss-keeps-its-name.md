# A worker that stopped before `accept-loss` kept its name

**Found by.** `test_a_backup_exports_a_job_that_has_been_archived_since`, on a busy machine.

**How it showed.** A worker with a new disk could not join after a restore, until its predecessor had been found silent.

**Cause.** A leader that was behind forgot that it had found the old process stopped. That happens after 2 s, so it depended on how soon the loss was accepted.

**Fix.** It acts on that once the loss is accepted, unless the worker has called since.

**Test.** That test's case with a lost disk.

**Cost.** None.
