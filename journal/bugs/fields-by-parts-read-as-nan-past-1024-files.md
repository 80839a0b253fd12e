# A series of fields by parts read as NaN

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** With 20 snapshots of 64 parts open at once, 22% of u was NaN, with no error.

**Cause.** HDF5 fills in for a part that it cannot open, as when no descriptor is left.

**Fix.** [The fill fails](../missing-parts.md).

**Test.** `test_a_part_that_cannot_be_opened_as_it_is_read_gives_an_error`.
