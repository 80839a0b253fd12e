# One unreadable index stopped all of a job's copies

**Found by.** A model that tested kept copies and packs on the real programs.

**How it showed.** Each try failed on an old index for which S3 answered 500.

**Cause.** The writer passed over damage to earlier generations, and no other error.

**Fix.** No failed read of an earlier generation stops a new one. That generation keeps its files, and is reported as unread.

**Test.** `test_an_unreadable_index_costs_no_file_and_stops_no_copy` in `tests/system/test_kept_doubts.py`.

**Cost.** None.
