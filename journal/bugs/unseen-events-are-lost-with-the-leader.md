# Events that nobody had seen were lost with the leader

**Found by.** The model that wrote `logs`, as a limit.

**How it showed.** After a change of leader, `logs` lacked a save that `status` had shown.

**Cause.** Events were made after the commit that they told of, and stored up to 5 s later, or 120 s for a save.

**Fix.** They are made as the batch is written, and go into it. Any other event goes into the next batch.

**Test.** `test_events_that_nobody_has_seen_outlast_the_leader`.

**Cost.** The commit of a save, or of a change of state, also writes the job's events, of which there are at most 300.
