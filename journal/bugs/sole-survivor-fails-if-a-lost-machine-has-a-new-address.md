# A sole survivor failed if a lost coordinator had a new address

**Found by.** A model that tested upgrades and the operator's tools from outside.

**How it showed.** After `cluster replace` there was never a quorum.

**Cause.** The one that was called gave etcd the addresses of the settings, and the survivor had stored others.

**Fix.** It gives those that the survivor has stored, and only a voter that is still at its address is called.

**Test.** `test_a_sole_survivor_goes_on_though_a_lost_one_has_a_new_address` in `tests/system/test_restores.py`.

**Cost.** None.
