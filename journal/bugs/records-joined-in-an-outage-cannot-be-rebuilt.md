# Records that were joined during an outage of the target could not be rebuilt

**Found by.** It was a known issue of 0.4.0.

**How it showed.** After 256 saves without a copy, records are joined without the target. Once the cluster lost them, they stayed
lost, although a generation led to them.

**Cause.** A rebuild could write only what a solver had written, and a join did not store where it begins.

**Fix.** A join stores that. A rebuild keeps the records of its own saves over the span, and the workers write the lost shards
from those pieces, under the old id and only with the old checksums.

**What lost, and what remains.** Joining nothing that the target lacks, or storing each part's checksums, would let the leader
grow with the outage. Records that 0.4.0 joined do not say where they begin, and still cannot be rebuilt. Nor can those that have
not been found since an `accept-loss`.

**Test.** `KeptCopiesAfterAnOutage`, and `test_records_that_were_joined_in_an_outage_are_computed_again` in
`tests/system/test_kept_copies.py`.

**Cost.** Room for those records twice, for a moment.
