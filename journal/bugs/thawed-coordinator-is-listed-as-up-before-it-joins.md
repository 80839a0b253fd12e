# A coordinator that was frozen during a restore is listed as up before it has joined

**Found by.** A model that tested moves and restores of coordinators.

**How it showed.** After a second restore, two coordinators from one backup both said that their records had forked, and there was no quorum.

**Cause.** They were right. The backup was made once `nodes` showed all three `up`, a second after the one that had missed the first restore was thawed.
That one says for some seconds that it is ready, and `nodes` believed it. So the backup held its abandoned records.

**Fix.** A coordinator is `up` only in the leader's circle.

**Test.** `test_one_that_was_frozen_during_a_restore_is_not_up_until_it_has_joined`.

**Limit.** A backup that is made while one is `joining` can still hold such a folder. It then takes both others, or `sole-survivor`, as the message says.
