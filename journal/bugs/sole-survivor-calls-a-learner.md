# A sole survivor called a coordinator that had no vote

**Found by.** A model that tested the coordinators and the operator's procedures from outside.

**How it showed.** There was never a quorum, if a lost coordinator had begun to rejoin.

**Cause.** The first other coordinator in the settings was always the one called.

**Fix.** The empty ones read the survivor's own list of members, which etcd gives without a quorum, and the first voter
joins. It must be started with that same list, or etcd refuses it; the first attempt missed that.

**Test.** `test_a_sole_survivor_goes_on_though_a_lost_one_had_begun_to_rejoin` in `tests/system/test_restores.py`.

**Cost.** None.
