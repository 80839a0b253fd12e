# The safe save went once a job was a million steps further on

**Found by.** The model that rewrote the fallback, by reading. It was the one exception to [its rule](../fallback-rule.md).

**How it showed.** A job that has only weak saves for a million steps lets go of its fallback. `protection` stays true,
but the loss of its few disks then loses the job.

**Cause.** A replay is checked against the rows that were shown, and the leader holds all of those in memory.

**Fix.** The save stays, and only the rows go. The job's record has a *horizon*, before which the leader holds neither
rows nor legs. Steps before it cannot be checked, so the job goes back beyond it only on `resume --new-realisation`,
and marks a break. Nor does such a save let `node remove` go ahead. Fetching old rows as a replay reaches them would spare
the user that order. It was not tried, since the leader's logic does no I/O.

**Test.** `TheSafeOneOutlastsAMillionStepsAndOnlyAUserMakesTheJobGoBackSoFar` in `tests/unit/leader/weak_saves_test.cpp`.
It was not run on a real cluster with a million steps.

**Cost.** The save's disk space, for as long as the later ones are weak.
