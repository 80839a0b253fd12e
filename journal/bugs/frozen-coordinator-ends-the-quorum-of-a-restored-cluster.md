# A coordinator that was frozen during a restore ends the restored cluster's quorum

**Found by.** A model that tested the fixes for restored and moved coordinators.

**How it showed.** Two coordinators and the workers were restored while the third was frozen. When it went on, the two restored etcds panicked
and there was no quorum. In another run the third led beside their leader, and denied a finished job.

**Cause.** [Forks are kept apart](third-coordinator-ends-the-quorum-of-a-restored-cluster.md) by coordinators that decline to start etcd.
An etcd that still runs has the same ids and certificates as before, and speaks first.

**Fix.** `store/circles.hpp`. The first etcds to start after a restore talk to each other with certificates whose authority is named after
the restores. Any other etcd fails TLS in both directions. Its coordinator finds no quorum and stops it, and the next start has the checks of
one that was off. A thawed coordinator also says for some seconds that it is `ready`, on which the others took it for a member of their quorum
and gave it their notes of restores. That now takes the same circle.

That was not enough if the frozen one had led. It answered the restored workers' waiting calls with orders of its later term, and they then
ignored or refuted their own leader. A worker that calls over 1.5 s after the last commit began now gets orders only after the next.

| Option | Why not |
| --- | --- |
| Stop etcd sooner on waking | It only narrows the race |
| Remove the absent member | One that was off while the others' folders were merely moved would need both others to return |
| etcd's list of revoked certificates | It is checked only for callers, and a member also reads from those that it calls |
| A new circle at every cold start | It would cover snapshots of volumes, but put a race into every ordinary start |

Only the chosen one was built.

**Test.** `test_an_etcd_that_was_frozen_during_a_restore_is_kept_out`, `test_a_leader_that_was_frozen_during_a_restore_gives_no_orders_and_joins_afresh`,
and `Circles.*`.

**Cost and limit.** A cluster that has ever had a copied folder writes a few small files at each start. A snapshot of a whole volume is not known
for a restore, and so begins no circle. The first test's variant `put_back_as_a_snapshot` is expected to fail.
