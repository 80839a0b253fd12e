# A field that xarray saved again lost its conversion

**Found by.** A model that tested start fields from outside.

**How it showed.** A Couette flow started one with walls twice as fast, unscaled, once the netCDF library had rewritten
its file.

**Cause.** Only attributes of variable length were read as text, and a file without a readable `case` passed for another
program's.

**Fix.** Text of fixed length is read too. A millrace file whose `case` is not text is refused.

**Test.** `test_a_case_in_text_of_fixed_length_still_converts_the_field` in `tests/system/test_scaled_starts.py`.

**Cost.** None.
