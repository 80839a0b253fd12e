# Axes named ix or xface were read transposed

**Found by.** A model that tested start fields from outside.

**How it showed.** With nx = nz, an interpolated field whose axes were (iy, ix, iz) was accepted with x and z exchanged.

**Cause.** Few spellings counted as names, and the test for exchanged axes needed a field that was free of divergence to
a hundredth.

**Fix.** A name is split into words, and any word for one axis counts. Two known axes give the third. Whatever the
names, a field is refused if exchanging x and z takes away over 60% of its divergence's square.

**Test.** `test_axes_are_known_by_a_word_of_their_names`, and the fault `interpolated and transposed`, in
`tests/system/test_foreign_starts.py`.

**Cost.** None.
