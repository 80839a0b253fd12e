# A weak shard was not looked at again

**Found by.** The leader's simulation, with seeds beyond those that CI plays. It was a fault of the new repair, and was
never released.

**How it showed.** A shard stayed on three of four sound workers for minutes after all faults had ended.

**Cause.** A shard for which no plan existed was planned again only when the workers changed, or at its next background
check. But a worker's silence, and a failed check between two workers, lapse without such a change. Which of the two it
was in this schedule was not established.

**Fix.** A shard that is weaker than the cluster allows, or is still on a drained worker, is planned again every 30 s.

**Test.** `AWeakShardIsReconsidered` in `tests/unit/leader/schedules_test.cpp`.

**Cost.** That planning, within the leader's usual budget for a tick.
