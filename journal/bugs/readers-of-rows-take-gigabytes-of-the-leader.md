# Readers of rows took gigabytes of the leader

**Found by.** A model that tested the operator's tools.

**How it showed.** 240 requests at once took 10 to 20 MB each.

**Cause.** Only transfers of fields were bounded.

**Fix.** An answer takes its share of three million values before its rows are read, and keeps it until it has been sent. Other
long answers have a budget of bytes, and large bodies count as transfers.

The budget alone left a peak of 827 MB, so the text is also written row by row.

**Test.** `test_many_readers_of_rows_take_little_more_memory_than_a_few`.

**Cost.** Beyond the budget, requests wait or are postponed.

At first that test failed now and then, with peaks of 790 to 960 MB. The C library kept what each thread had freed. A coordinator now gives large blocks back, as a worker does.
