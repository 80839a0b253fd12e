# A frozen export to S3 overwrote its successor's field

**Found by.** A model that tested the fixes of archives and clients.

**How it showed.** The prefix had step 2's `final.h5` beside step 4's summary.

**Cause.** The turn was checked only before a file's upload began.

**Fix.** It is checked before each try of each request that changes a file, among them the one that completes an upload. The
parts need no check, since nobody sees them. A writer that freezes between the check and the end of that one request can
still land it. Only conditional writes, which not every server has, could stop that.

**Test.** `an_export_that_has_lost_its_turn_completes_no_upload` in `test_results_in_s3.py`.

**Cost.** The same two small reads for each file, on connections of their own.
