# check read no scalar

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** A scalar that was all NaN passed.

**Cause.** It opened only u, v, w and p.

**Fix.** It reads every scalar, and the centred arrays of an aligned field.

**Test.** `test_check_reads_every_slice_and_every_array` in `tests/system/test_repeated_results.py`. It fails on
78634f5.

**Cost.** It reads more of such files.
