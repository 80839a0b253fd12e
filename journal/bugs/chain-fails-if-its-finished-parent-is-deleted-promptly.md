# Followers failed if their finished parent was deleted promptly

**Found by.** A model that tested the queue and stuck jobs from outside.

**How it showed.** A script deleted a job as soon as it was shown as finished. All 999 jobs that were to start from it
failed.

**Cause.** Followers were released only in a round of scheduling, and with a long queue the deletion came first.

**Fix.** Any order to a finished job releases its followers first, which covers `extend` too. The deletion is stored
only after their release is, so a change of leader between the two cannot fail them.

**Test.** `FollowersStartFromAParentThatIsDeletedAsSoonAsItHasFinished` in `tests/unit/leader/awkward_orders_test.cpp`.
It does not force the deletion to be ahead of the followers in the list of writes.

**Cost.** Such a deletion is answered once its followers are stored.
