# Flipped bits went unseen in the report, in an upload and in a row that is being stored

**Found by.** The model that [closed the gaps in an export](flips-in-starts-sheets-and-exports.md), by reading.

**How it showed.** With one wrong read of `u`, `export` replaced `report.html` by one with a wrong slice. With one flipped bit in
`submit`'s read of a start, the job began from another field. Neither gave an alarm.

**Cause.** The report was left out of an export's trial. A slab is first summed once it has been read and converted.
A row has no sum between its arrival at the leader and the entry that stores it.

**Fix.** The report is made in both passes, and compared like the summary.

**Test.** `WrongBitsInAnExport.NeverReachTheRowsTheStatisticsAnAverageOrTheReport`.

**Cost.** An export reads its two slices twice, and its rows once more.

**Left.** The upload and the rows. `test_a_flip_as_a_start_is_read_reaches_no_job` and `RecordStore.KnownIssue...` are expected to fail.
These options were weighed by reading, and not built:

| Option | What is wrong with it |
| --- | --- |
| Reading each slab twice | A chunked file's second read comes from the kept tiles, where values wait longest, so both would have the same flip |
| Opening the file twice | It doubles the tiles, which may already take 3/8 of the free memory, and the time under the reader's lock |
| Comparing the cluster's checksums with a new read at the end | Under `--part`, another part may have made the job by then |
| A sum of the row log's tail | The row would stay open in the leader, and in `run`. It needs its solver's hash all the way, which changes the protocol and the log's format |
