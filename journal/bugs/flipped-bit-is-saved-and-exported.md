# One flipped bit gave a finished job with another field

**Found by.** A model that flipped bits in a solver's memory.

**How it showed.** It did not. The job was `finished`, with no warning, and `check` passed its field.

**Cause.** Nothing in a solver's memory was ever checked. The next projection even removed the divergence that a flip in
the velocity leaves.

**Fix.** All that rests has a sum of its bits, and nothing leaves a solver before every rank has checked it:
[the step's arrays](../step-checks.md), and [the rest](../memory-checks.md).

**Test.** The `wrong_bits_test.cpp` of each layer, and `test_random_flips.py`.

**Cost.** [4 to 35% of a step](../../docs/operations/wrong-bits.md#the-cost), and rows are shown one step later.
