# A plain `cluster rekey` locked out a worker that was up

**Found by.** A model that tested the fixes of keys and the API.

**How it showed.** After a stalled `--without-absent`, the absent worker got the present key and computed. A plain
`cluster rekey` then locked it out, and said so only afterwards.

**Cause.** The command took over the nodes that the unfinished change left out, with or without the option.

**Fix.** Without the option it refuses, and names them. The earlier change still leaves them out when it ends, as ordered.

**Test.** `test_a_plain_rekey_is_refused_while_a_stalled_one_leaves_out_a_node_that_is_up`.

**Cost.** None.
