# An owner's bad copy on a full disk stopped all repair

**Found by.** A model that tested saves and repair from outside.

**How it showed.** The owner's file was damaged on a full disk. Three holders were then lost, 25 s apart, and nothing
was rebuilt.

**Cause.** The plan started from the names in the manifest, so the bad copy was always to be written again in place, and
a repair that failed anywhere recorded nothing.

**Fix.** Repairs are planned from the sound copies (`src/saving/rebuilding.cpp`), and whatever part of one succeeds is
recorded (`src/cluster/leader/data/verdicts.cpp`). A worker that fails as a shard's owner is passed over in the next
try.

**Test.** `ABadCopyOnAFullDiskMovesAndHoldsUpNoOther` in `tests/unit/leader/repair_test.cpp`, and
`copies_are_damaged_on_a_full_disk` in the campaign.

**Cost.** The bad file stays on its disk until the dataset is removed.
