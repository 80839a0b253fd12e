# One coordinator of the old release ended workers

**Found by.** A model that tested the operator's tools.

**How it showed.** Whenever the leader froze or changed, workers called the coordinator that had missed the upgrade, and ended
with their solvers.

**Cause.** A hello of another protocol was final, whoever sent it.

**Fix.** A worker passes over that coordinator. It ends only if most refuse it, and it runs no job.

**Test.** `LeaderLineTest.PassesOverACoordinatorOfAnotherProtocol` and `EndsIfMostSpeakAnotherProtocolButNotWhileItComputes`.

**Cost.** A worker with a job stays until it is stopped, though all coordinators have another protocol. Its log says so.
