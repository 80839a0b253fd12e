# A sole survivor got no quorum beside an old disk

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** Of the two other disks, one was empty and one an old copy. If the old one came first in the settings,
there was never a quorum. Nothing was lost.

**Cause.** The survivor called the first coordinator for its vote, and only an empty disk answers that call.

**Fix.** It calls an empty one first. That showed a second mistake: the old disk and the survivor counted as a majority of
newer disks, so the called one gave way to them and left both without a quorum. A disk that an undoubted one knows to be
old is no longer among the newer. With no empty disk at all it still waits, so the manual now says to empty both.

**Test.** `test_a_sole_survivor_calls_the_empty_disk_and_not_an_old_one` in `tests/system/test_restores.py`, and
`NewerDisks` in `tests/unit/coordinator/damage_test.cpp`.

**Cost.** None.
