# A sole survivor at a new address never had a quorum

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** The survivor had moved, and a lost coordinator had not. That one started its etcd again and again. Nothing
was lost.

**Cause.** It was called to vote, and looked for the survivor at the address that the survivor had stored.

**Fix.** Nobody is called if the survivor's own address is not the stored one. It then
[begins a quorum by itself](sole-survivor-fails-if-both-lost-machines-have-new-addresses.md).

**Test.** `test_a_sole_survivor_goes_on_whoever_has_moved` in `tests/system/test_moved_coordinators.py`.

**Cost.** None.
