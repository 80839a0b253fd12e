# Open: one coordinator's later key locks the workers out of a restored cluster

**Found by.** A model that tested the fixes for restored and moved coordinators.

**How it showed.** A cluster was restored, with its cluster folders, to before a `cluster rekey`. The third coordinator came back with an empty data
folder and the later `node.key`. `nodes` blamed the other two. After a change of leader the third led, and all workers were down. 0.4.0 fails too.

**Cause.** In `describe_key`, a key that any coordinator has dropped is wrong, however many have it.

**Fix.** None yet, and none was tried. The coordinators' keys are just as when two are rebuilt with a leaked key, where the majority must lose.
Only the workers tell the two apart, and counting them must not let whoever has a leaked key pose as workers.

**Test.** `test_a_later_key_does_not_outvote_a_cluster_that_was_restored`, which is expected to fail.
