# A sole survivor failed if both lost coordinators had new addresses

**Found by.** A model that tested the fixes to upgrades and restores from outside.

**How it showed.** After `cluster replace` for both, there was never a quorum. Nothing was lost.

**Cause.** The survivor needs one more vote. Its etcd sends its database only to the addresses that it has stored, and
storing another takes a quorum. [The earlier fix](sole-survivor-fails-if-a-lost-machine-has-a-new-address.md) calls a voter
that is still at its address, and here there is none.

**Fix.** Only in that case, the survivor starts its etcd with `--force-new-cluster`, and the others join it as usual. That
option alone drops the entries that the survivor holds but has not recorded as committed, which can be confirmed saves. So
one record is first added to etcd's write-ahead log, which says that they are. The whole log must pass its checksums for
that, so one in a format that is not known is left as it is. The file is replaced in one step.

Turned down: a new machine could claim a lost one's place and vote over the connections that it opens itself. But once the
log has been compacted it needs the database, which goes to the old address.

**Tests.** `test_a_sole_survivor_goes_on_though_both_lost_ones_have_new_addresses` in `tests/system/test_restores.py`, also
with the survivor moved. `AMemberThatGoesOnWithoutTheOthersKeepsAllThatItsLogHolds` in
`tests/unit/coordinator/etcd_wal_test.cpp`. The test of the message that asked for an old address went with that message.

**Cost.** millrace knows the format of one of etcd's files. It has been run only with etcd 3.4.23.
