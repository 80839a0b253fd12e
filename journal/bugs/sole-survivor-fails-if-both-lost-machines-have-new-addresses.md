# A sole survivor fails if both lost coordinators have new addresses (open)

**Found by.** A model that tested the fixes to upgrades and restores from outside.

**How it shows.** After `cluster replace` for both, there is never a quorum. Nothing is lost. The new ones only said that
they were catching up, and the manual gave no way out.

**Cause.** The survivor needs one more vote. Its etcd sends its database only to the addresses that it has stored, and
storing another takes a quorum. [The earlier fix](sole-survivor-fails-if-a-lost-machine-has-a-new-address.md) calls a voter
that is still at its address, and here there is none.

**Not fixed.** Three ways were thought through and given up. None was built or run.

- A new machine claims a lost one's place in etcd, but listens at its own address. It could vote over the connections that
  it opens itself. But once the log has been compacted it needs the database, which goes to the old address. That would
  pass a short test and fail in any cluster that has been used.
- etcd's `--force-new-cluster` drops the entries that the survivor holds but has not recorded as committed. Those can be
  confirmed saves, which the manual promises to keep.
- Raising the commit index in etcd's log first would keep them, and is the likeliest fix. It means writing etcd's private
  format on the only copy of the records, and there was no time to make that safe.

**What changed.** The new coordinators name the cause, the addresses that would do, and the way out, and so does the manual:
one of the two keeps a lost machine's name or address until all three are up.

**Tests.** In `tests/system/test_restores.py`, `test_a_sole_survivor_goes_on_though_both_lost_ones_have_new_addresses` is
expected to fail. `test_a_sole_survivor_asks_for_an_old_address_and_goes_on_with_it` shows the message and the way out.
