# A chained branch was turned round unasked, and that of a reversed job refused

**Found by.** A model that tested the clients and starts.

**How it showed.** After a table had reversed the parent's drive, a branch with the first drive was turned round without
`turn_round`. One with the last drive was refused.

**Cause.** The leader judged the turn at the parent's time 0.

**Fix.** It judges the true conversion. If that depends on a time that is yet to come, it does so once the parent has finished,
and the branch then fails.

**Test.** `test_a_branch_is_judged_by_the_way_that_its_parent_flows_in_the_end`.

**Cost.** Such a branch that 0.4.0 queued fails too. Resuming it turns the field round, as its reason says.
