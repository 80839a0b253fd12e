# Leads about kept copies

| Lead | Outcome |
| --- | --- |
| `unpack` of a place that gets a copy every few seconds said "no whole generation" | True by reading; not reproduced. Five generations that were replaced while being read counted as damaged. They no longer do, and the last rows, which go with their generation, are read only once. After twenty it says to pause the job |
| One paced scrubber could take over a day | True: each large dataset took two minutes. The pace now fits all datasets into half a round. `KeptCopies.ReadingAllDatasetsBackIsPacedToFitInARound` |
| After a change of target, the old place is read with the new keys | It was not read at all. [It now is](../bugs/changed-target-hides-the-copy-that-status-shows.md), with its own |
| 403, `InvalidObjectState`, EACCES or ESTALE on one file | True. [Each now makes that file unreadable](../bugs/s3-object-that-cannot-be-read-stops-unpack.md) |

## Not fixed

A cluster that runs on snapshots of whole volumes cannot tell that it is a copy. If its original lives on and the job rests there,
the copy replaces the generations that both know, until the original next looks at its place. That is within 24 intervals, or
when it next starts. It then stops showing them, and moves to a new place. Keeping every generation that was inherited over a cold start
would close this, at the price of one more save of each job for every restart, for ever.

Records that were joined while the target took no copy for 256 saves cannot be computed again.
`KeptCopies.KnownIssueRecordsThatWereJoinedWhileTheTargetWasDownAreNotComputedAgain` shows it. Three ways were worked out, and none was built.

| Way | What stands against it |
| --- | --- |
| Join nothing that the target lacks | The leader's datasets grow by one for each save, for as long as the outage lasts |
| Store the parts' checksums with the join, and rebuild the parts | The same growth, within one record |
| Rebuild the span in new pieces, and write the joined shards from those, as a split does | It should work. But joins do not store where they begin, a rebuild cannot keep records of its own, and the pieces must be cut to fit the solvers' memory and each recipe |
