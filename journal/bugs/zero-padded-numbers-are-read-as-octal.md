# Whole numbers with leading zeros were octal

**Found by.** A model that tested the clients and the numbers that they give, from outside.

**How it showed.** `extend --steps 000001000` ended at step 512. Snapshots are named with such numbers.

**Cause.** The option parser converts with base 0.

**Fix.** Leading zeros are dropped from every whole-number option.

**Test.** `test_whole_numbers_with_leading_zeros_are_decimal` in `tests/system/test_repeated_results.py`. It fails on
78634f5.

**Cost.** None.
