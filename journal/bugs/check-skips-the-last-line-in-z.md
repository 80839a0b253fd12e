# check passed garbage in the last slice of z

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** u and v of size 1000 there gave exit status 0.

**Cause.** The divergence stopped one slice short, as it must in a part, even in a whole field.

**Fix.** A box that spans z wraps round to its first faces.

**Test.** `test_check_reads_every_slice_and_every_array` in `tests/system/test_repeated_results.py`. It fails on
78634f5.

**Cost.** None.
