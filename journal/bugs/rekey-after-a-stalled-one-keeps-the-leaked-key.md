# `cluster rekey` finished an earlier change, whose key had leaked

**Found by.** A model that tested the operator's tools.

**How it showed.** A change stalled at stage 1, and a machine was then lost with both keys. The next command reported a new key,
which was the lost machine's.

**Cause.** The command asked for one more than the generation that nodes call with, which at stage 1 is still the old one.

**Fix.** It asks for the generation after the newest in the ring, so the unfinished change is followed by another.

**Test.** `test_nodes_that_are_left_out_of_a_stalled_change_end_up_with_no_working_key`.

**Cost.** Such a command takes twice as long.
