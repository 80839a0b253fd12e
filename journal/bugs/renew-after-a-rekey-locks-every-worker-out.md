# Copying the first cluster folder brought the replaced key back

**Found by.** A model that tested the operator's tools.

**How it showed.** After `cluster rekey` and `cluster renew`, the first folder was copied to the coordinators. They refused the
workers, advised `accept-loss`, and admitted the leaked key.

**Cause.** Only `node.key` itself knew that a key had been replaced.

**Fix.** A coordinator keeps an empty file for each dropped key in its data folder, named by a digest, and does not start with
such a key. Keeping the ring there would mend the slip unasked, but would put the key into every backup of the records that it
encrypts.

**Test.** `test_the_next_leader_leaves_out_the_same_nodes_and_an_old_key_is_then_refused`.

**Cost.** The data folder has `dropped-keys/`.
