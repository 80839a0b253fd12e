# A mixed region of exact zeros is refused as a start

**Found by.** A model that tested the check for unwritten parts from outside.

**How it showed.** theta = y, with 0 in a circle at mid-height, is refused as partly unwritten. Earlier builds took it.

**Cause.** Its rim has the cliffs that an unwritten block of the same field would have.

**Fix.** Tried, and undone. Zeros whose rim was a staircase counted as round, and were taken. That let through a run of
zero bytes. With a least thickness it let through [the tail of a pencil](half-written-pencil-of-a-scalar-is-taken.md), and
with stairs on both sides a gap in a pencil, and any hole beside a round region. Those are silent, which is worse than a
refusal that gives its remedy: 1e-30 in place of 0.

Two facts settle it where the values cannot. A dataset whose fill value is not 0 shows an unwritten part as that value, so
its zeros were written; xarray and netCDF always set one. For a file without, the case says `initial.exact_zeros = true`.

**Cost.** A writer that fills a buffer of zeros only in part, and then writes all of it with a fill value, is not noticed.

**Test.** `test_a_mixed_region_of_zeros_is_taken_if_a_fill_value_or_the_case_vouches_for_it` and
`test_zeros_that_xarray_wrote_are_taken` in `tests/system/test_foreign_starts.py`.
