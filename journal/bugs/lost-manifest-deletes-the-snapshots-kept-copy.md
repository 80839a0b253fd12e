# A lost manifest took the snapshot out of the kept copy too

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** Once the coordinators had lost a snapshot's manifest, two further copies deleted its files from the target.

**Cause.** A copy listed only the datasets that the leader knew, as if the other had been archived.

**Fix.** A new index takes such a manifest over from an earlier one. If none has it, the index names the loss, `unpack` says so,
and the last complete generation stays. A job that has lost the record of its attempts is not copied, since that copy could not be
unpacked.

**Test.** `test_a_snapshot_whose_manifest_is_lost_stays_in_each_generation` in `tests/system/test_kept_doubts.py`. Its first form
failed once because the flipped manifest was not lost, probably since etcd had a later version in its log. It now flips until the
loss shows.

**Cost.** None.
