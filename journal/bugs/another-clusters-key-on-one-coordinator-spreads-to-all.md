# One coordinator's wrong `node.key` overwrote the others'

**Found by.** A model that tested the operator's tools.

**How it showed.** A follower was started with the replaced key of another cluster. The other two took it, and every worker was
locked out.

**Cause.** Any ring of a later stage was adopted.

**Fix.** No node takes a ring of another cluster. That alone would miss a copy of this cluster whose key was replaced, so a
coordinator also takes no ring that lacks all of its own keys. One that differs from the majority does not lead, and `nodes` names
it.

**Test.** `test_a_wrong_key_on_one_coordinator_is_named_and_spreads_to_no_other`,
`ClusterKey.AnotherClustersRingIsRefusedThoughItIsLater`.

**Cost.** None.
