# Parts that two releases sent to S3 did not open

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** 0.4.0 sent part 1 and the next build part 2. Both exited 0, and `check` failed.

**Cause.** The old links were kept only if the old index was in the folder, and a staging folder is empty.

**Fix.** They are also kept if the prefix has 0.4.0's mark. A part that goes to an empty disk of its own has nothing to tell
by, so such an export must be made by one release.

**Test.** `a_part_fits_those_that_0_4_0_sent` in `test_results_in_s3.py`.

**Cost.** In such a prefix, only `check` finds a part that lies under another's name.
