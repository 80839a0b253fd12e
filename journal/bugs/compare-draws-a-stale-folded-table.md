# `compare` drew an earlier span, from a stale folded table

**Found by.** A model that tested the commands and their results from outside.

**How it showed.** A stratified channel was run to a time before its wall began to warm, and then on. The folder kept
the first `statistics_folded.csv`, and `compare` drew that under the new Re_tau.

**Cause.** An earlier fix made folding depend on the span. A table with no columns was not written, and the old one stayed.

**Fix.** Any table of the statistics that has no columns is removed.

**Test.** `test_a_span_that_does_not_fold_leaves_no_earlier_folded_table` in `tests/system/test_flow_statistics.py`.

**Cost.** None.
