# A check without the shard vouched for a wrong fragment

**Found by.** A model that gave a fragment wrong contents and sound seals, and had another worker check it.

**How it showed.** The fragment was reported as sound, which cleared its mark, and `protection` counted
it. The same happened on the owner if its own file was damaged. Those are the very times when parity is
needed.

**Cause.** Fragments were computed again only from a sound local shard.

**Fix.** Otherwise the check reads the shard from the copies that have passed, as a repair does. If they
give no shard with the right checksum, it vouches for none. Never clearing a mark without the shard would
have been cheaper, but would still have adopted a wrong stray, and would have kept files that vanished
and came back from counting. With too few copies in reach to give the shard, a check still goes by seals
alone.

**Test.** `tests/unit/saving/wrong_fragments_test.cpp`.

**Cost.** Such a check moves one shard over the network, at a repair's pace.
