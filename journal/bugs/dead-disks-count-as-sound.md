# Dead disks counted as sound copies

**Found by.** A model that tested saves and repair from outside.

**How it showed.** Three holders' disks gave EIO while their processes lived on. `protection` stayed at 3, and the loss
of one more worker destroyed a finished job.

**Cause.** A holder dropped its finding of damage when it could not open a file for the new copy, and the leader took a
failed check for no news. The inventory kept its last value when the disk could not be listed.

**Fix.** A refusal carries the damage that was found. Any error of the disk, not only EIO, makes a copy bad. A worker
reads from its disk past the cache every 10 s, and reports an empty inventory if that fails or hangs. A dataset that
drops out of an inventory is in doubt at once. Damage in a second dataset has the whole disk checked. A copy that does
not answer is not counted, and is replaced once a second worker has failed to reach it too. At first the worker only
opened a file, which a device that fails every read still allows from the cache.

**Test.** `test_copies_on_dead_disks_are_replaced` and `test_a_shard_moves_from_an_owner_whose_disk_hangs` in
`tests/system/test_repairs.py`; `ACopyThatItsDiskCannotEvenFindIsDamaged` and
`ADiskThatOpensNoFileHoldsNothingAndTakesNothing` in `tests/unit/saving/verdicts_test.cpp`;
`disks_die_under_living_workers` in the campaign.

**Cost.** One small read on each worker every 10 s. One missing route lowers the shown protection until the second
opinion is in, which takes a second or so.
