# A restored pair confirmed a change with one note of the restore

**Found by.** A model that tested 0.5.0.

**How it showed.** The follower's process was frozen while its etcd ran. Afterwards there was no quorum, and one message's advice would have lost the change.

**Cause.** The leader waited for notes only from those that answered, and for 3 s.

**Fix.** [A restore is declared](../declared-restores.md). A majority store their pledges before the epoch's etcd exists, and the change itself is read from etcd's log.

**Test.** `test_a_change_that_a_restored_follower_has_only_in_etcd_is_kept`.
