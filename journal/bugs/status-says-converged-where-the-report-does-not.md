# `status` said "Converged." where the report did not

**Found by.** A model that tested the live page in a browser.

**How it showed.** A farm's page said "Averages: Converged.", and its report that average 1 needed 1,723 more time units.

**Cause.** The solver judged only the whole planes. Local averages were judged by the export alone.

**Fix.** Once the planes have converged, each rank surveys its own places with the export's code, and the worst average
counts in the verdict. That verdict is the same in `status`, the page, the report, `statistics.h5` and `summary.json`, and
`until_converged` goes by it.

**Test.** `test_the_verdict_holds_for_the_averages_too_wherever_it_is_shown`.

**Cost.** `until_converged` waits for the averages. Each save of a job whose planes have converged reads their sums once for
each batch.
