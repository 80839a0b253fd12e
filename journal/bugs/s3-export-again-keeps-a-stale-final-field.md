# An export to S3 left an interrupted export's final field beside its summary

**Found by.** A model that tested the clients and connectors.

**How it showed.** The second export had `--no-fields`, and was of a later save.

**Cause.** A prefix without a summary was taken over, and its files were left.

**Fix.** Whatever the new export does not replace moves to `earlier/` before anything is sent. Refusing would have kept
a running job's export from ever being run again. Of an export by parts, only the final field moves, as in a folder.

**Test.** `sets_aside_what_an_interrupted_one_left` in `test_results_in_s3.py`.

**Cost.** The stale files pass through the client once.
