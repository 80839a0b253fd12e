# A node that was left out got the new key if it returned in time

**Found by.** A model that tested the operator's tools.

**How it showed.** A missing worker was switched on during `cluster rekey --without-absent`, and got the key. A coordinator that
was left out fetched it at any later time, and so could anybody with `coordinator.key`.

**Cause.** The names only ended the wait for those nodes, and were only in the leader's memory. A coordinator answered any peer
with its ring.

**Fix.** The coordinators' rings hold the names until the change has settled, and no such node is told. Rings are only pushed, to
a peer that has answered a challenge with one of their keys. A coordinator with an old key does not lead, for it would admit
workers with the leaked one.

The first version wrote the names as they were, and one with a space would have made `node.key` unreadable.

**Test.** `test_the_next_leader_leaves_out_the_same_nodes_and_an_old_key_is_then_refused`, and the test of a stalled change.

**Cost.** A coordinator that was left out needs a copy of `node.key`, as a worker does. One gap remained: whoever had the old key
could join under another name before the change ends. A list of the workers that were present at the start would lock out new
machines for as long as a change is stalled, and would not stop one that joined just before. It takes a secret for each machine.
A later fix stops those that join during the change: `test_a_worker_that_is_left_out_cannot_fetch_the_key_under_another_name`.
