# Two rebuilt coordinators led with a key that had been replaced

**Found by.** A model that tested the operator's tools.

**How it showed.** After `cluster rekey`, two coordinators were rebuilt from a folder with the old `node.key`. One led, and no worker could call it.

**Cause.** [The fix for a wrong key](another-clusters-key-on-one-coordinator-spreads-to-all.md) let any majority outvote the third.

**Fix.** Greetings name the keys that a ring has dropped. A coordinator that calls with one of those is wrong, and has no say. A later stage
alone would not do, for any wrong key can have one.

**Test.** `test_two_coordinators_that_are_rebuilt_with_the_dropped_key_do_not_outvote_the_third`.

**Cost.** A key that was replaced in a copy of the cluster, and then put on one of the original's coordinators, passes for the right one.
That one then leads, and reaches no worker until it has its own key back. No key is overwritten.
