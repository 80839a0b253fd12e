# One wrong bit from the encoder was sealed as sound, and later exported

**Found by.** A model that flipped one bit of ISA-L's result through a preloaded library.

**How it showed.** After two losses, `export` gave a field that was off by 1.5e-3, and exited 0. No
repair succeeded, and nothing was logged.

**Cause.** A fragment's chunk was sealed after it was computed, and a decoded chunk was checked against
nothing. Likewise `unpack` checked a pack, and then read it again to make new checksums.

**Fix.** See [checked fragments](../checked-fragments.md).

**Test.** `tests/unit/saving/wrong_fragments_test.cpp` and `tests/system/test_faulty_cores.py`.

**Cost.** 8 bytes in each fragment for every 16 KiB of the shard, rounded up to a chunk.
