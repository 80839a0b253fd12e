# An export gave up on a field that was about to be made again

**Found by.** A model that ran the fault `weak_saves_are_lost`.

**Cause.** Only a new hold asked whether a rebuild was worth waiting for. A read that found every copy missing was final.

**Fix.** Such a read is postponed while a rebuild, a fetch or a split can give the dataset back, even if the leader has yet to notice the loss.

**Test.** `test_an_export_waits_for_what_is_lost_meanwhile_and_made_again`.
