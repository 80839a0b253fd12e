# Stale links move the leader to one that reaches fewer workers

**Found by.** A model that tested the coordinators' fixes.

**How it showed.** After a power cut of the workers and a partial partition, a running job lost two sound workers. 0.4.0 did not.

**Cause.** By reading, the count of linked workers includes half-open links.

**Fix.** None has been tried.

**Test.** None yet.
