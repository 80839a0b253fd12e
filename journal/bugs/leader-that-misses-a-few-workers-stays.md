# A leader that under half of the workers could not reach was never replaced

**Found by.** A model that read the election, as a lead.

**How it showed.** Those workers stayed down, though they reached both other coordinators.

**Cause.** A follower compared only the workers that called it with those that the leader heard. It could not tell whether it would reach the rest.

**Fix.** It can, for every worker keeps a link to each coordinator. A follower takes over once, for 15 s, some worker has been calling it,
and it has had more links than a leader that is not behind and gains none.

**Test.** `test_a_leader_that_one_worker_of_four_cannot_reach_is_replaced`.

**Cost and limit.** One change of leader. Where packets are dropped silently, it comes only once TCP has given up the leader's links.
