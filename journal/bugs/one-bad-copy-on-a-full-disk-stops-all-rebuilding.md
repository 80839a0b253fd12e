# One holder's trouble stopped all rebuilding

**Found by.** A model that tested saves and repair from outside.

**How it showed.** A damaged fragment on a full disk, or one missing route from the owner to a holder, kept every other
lost copy of that shard from being rebuilt.

**Cause.** Every plan kept that holder, every repair failed on it, and the fragments that had reached other workers were
thrown away with the result.

**Fix.** Repairs are planned from the sound copies (`src/saving/rebuilding.cpp`), and whatever part of one succeeds is
recorded (`src/cluster/leader/data/verdicts.cpp`). A failed link belongs to the pair: another worker checks the copy,
and it stays where it is. The first version let an owner that was cut off from everyone try one new holder after
another, with every copy in doubt meanwhile. An owner that hears from fewer workers than it misses now hands the shard
on.

**Test.** `ABadCopyOnAFullDiskMovesAndHoldsUpNoOther`, `AMissingRouteHoldsUpNothingAndCostsNoCopy` and
`AnOwnerThatIsCutOffFromAllHandsTheWorkToAnother` in `tests/unit/leader/repair_test.cpp`; `pairs_of_workers_are_cut` in
the campaign.

**Cost.** A second check of the shard after each failed call.
