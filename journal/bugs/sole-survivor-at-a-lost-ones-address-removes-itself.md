# A sole survivor at a lost coordinator's address removed itself

**Found by.** A model that tested the fixes for moved coordinators from outside.

**How it showed.** The quorum was gone for good. And if the two lost ones had swapped addresses, one never joined, which
[my fix](coordinator-with-a-stale-address-loses-the-quorum.md) had caused.

**Cause.** A coordinator was taken to be in its place if any member had its address, though that member was another's.

**Fix.** The name must match too. Otherwise it is not called, and the survivor begins a quorum by itself if it must.

**Test.** `test_a_sole_survivor_goes_on_whoever_has_moved` in `tests/system/test_moved_coordinators.py`.

**Cost.** None.
