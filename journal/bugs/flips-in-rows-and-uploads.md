# A bit that flipped in a row or a start, outside the solver, was not found

**Found by.** The list of what [the memory checks](../memory-checks.md) leave out, and two tests that were expected to fail.

**How it showed.** A row that changed in the worker or the leader was stored and exported. A start's value that changed as it was read became part of the job.

**Cause.** Each hop had a checksum of its own, made from whatever the memory held by then.

## Rows

A row now has a *seal*, which the solver makes and every copy keeps. Sums beside the rows would have spared a rebuild of everything that
includes `row.hpp`, but each of the six places that hold rows would have needed its own. The seal is not `Row::hash`, which leaves out the
columns' names and tells NaNs apart; CBOR keeps only one NaN, so a blow-up would have looked like a flip.

| Where it has changed | What happens |
| --- | --- |
| In the worker, or on its way | The attempt begins again. Nobody is struck, since the leader cannot tell whose memory it was |
| In the leader, before its commit or in the log's tail | The term ends. The next leader has it from etcd, or from the worker |
| In the leader's copy of an unsaved step | The row that is computed again replaces it |
| As a file of rows, or an answer, is read | It is read again |
| As it is packed for etcd | The term ends. The check at first came before the entry's checksum, which left a gap, and now reads the sealed entry |
| In the request to etcd | The transaction reads back what it wrote, and is made again before anything is shown. That holds for every record. etcd cannot compare a put with a checksum, so nothing does it in one step |

Rows of earlier logs and of packs have no stored seal, and get one as they are read. `pack` checks the seals once its run has a checksum, and `unpack` sends one.

## Starts and maps

Reading each slab twice in a row would have found little. HDF5 buffers 64 KB of a plain dataset and 1 MB of chunks, shares both between two openings of a file, and we keep
tiles of chunks ourselves. So a first pass sums each slab, the file is closed and opened again, and the second reading must have that sum.
That also covers the coordinates and the conversion. Comparing after the upload would have cost the same, but another part could have made the job by then.
A case's maps are simply read twice.

**Tests.** The last three in `test_damaged_messages.py`, `RecordStore.ARow...`, `WrongBits.ARowThatChangesInItsWorker...` and `PackedRows.NoFlippedBit...`.

## The cost

All on a machine whose load was over 200. Rows are the best of seven passes on one core.

| For each row | 11 columns | 411 columns |
| --- | --- | --- |
| Sealing or checking it; the hash that the solver used before | 25 ns; 69 ns | 7.9 us; 6.7 us |
| Packing it for the log, with the check; without | 500 ns; 240 ns | 160 us; 27 us |
| In the log | 8 bytes more than 96 | 8 more than 3,296 |

| `submit` of 300 MB from the page cache, in turn | 0.5.0 | Now, with this release's other checks of starts |
| --- | --- | --- |
| Plain | 2.0, 2.2 and 2.1 s | 2.6, 2.7 and 2.4 s |
| With gzip | 2.4, 2.5 and 3.2 s | 3.6, 5.2 and 3.8 s |

A start that does not fit in memory is read from its disk once more. That was not timed.
