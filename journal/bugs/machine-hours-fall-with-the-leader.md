# A user's machine hours fell when the leader was killed

**Found by.** A model that tested the operator's tools.

**How it showed.** `user_machine_seconds_total` fell, which Prometheus takes for a counter that has begun again.

**Cause.** The view gave the total in memory, which is stored every two seconds.

**Fix.** It gives the stored total.

**Test.** `Usage.NeverFallsWhenTheLeaderChanges`.

**Cost.** The total is up to three seconds late.
