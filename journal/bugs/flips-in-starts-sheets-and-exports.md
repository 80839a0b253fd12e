# Flipped bits went unseen in a start, a stage's sheets, messages being written and an export

**Found by.** The models that built [the checks of memory](../memory-checks.md), and their random flips, of which 2 in 700 got through.

**How it showed.** A job computed another flow, or an export wrote a wrong number, with no alarm.

| Where | Cause | Fix |
| --- | --- | --- |
| A start | Its first sum was taken once it was whole | It is made twice, from the stored field on, with its conversion built anew |
| A stage's sheets | A queue of under eight had no sums, to save time | Every queue has them |
| Ghosts being coded or decoded | A message is written over half of a correction, and was summed only as it left | Its finished bytes are summed after each plane. An arrival is checked after it is decoded |
| The lines of spectra | Summed once all were copied | Each is summed as it is coded |
| An export's averages, rows, windows, densities, spectrograms and buffers | No sum outlasts arithmetic or formatting | A trial writes each file and drops it. The real one is compared before it replaces anything |
| Records copied from an earlier file | They had no check | They are read again after they are written |

The trial takes the place of the statistics' own second computation.

| Option that lost | Why |
| --- | --- |
| Sums through each source of a start | Every new source would need them, and the eddies' lattices and the conversion's tables would stay open |
| Reading one chain of sources twice | A flip in its tables would spoil both readings alike |
| Accusing the rank whose start differs | The planes' means carry a fault to every rank, and sound machines would get strikes |
| Comparing HDF5 files by their bytes | Nothing promises that padding is alike, and a false alarm would refuse every export |
| A folder for the trial's files | They would be synced, and a killed export would leave them |

**Test.** `Start.AFlipInAFieldThatIsBeingMadeIsFound`, `SheetQueue.AFlipInItsOnlySheetIsFound`, `WrongBits.AFlipInGhostsThatAreBeingCodedIsFound`,
`LineSpectra.AFlipInALineWhile...` and `WrongBitsInAnExport.*`. The check after decoding has no test of its own.

**Cost.** No bit changes. A start takes twice as long to make, and a stored one is read twice: a synthetic one of 4.4 million points takes 0.5 s more.
An export reads its rows, averages and spectrograms twice, and writes those files twice.

**Left.** What one kernel is working on: a sheet that is not summed in registers, the ghost coder's history, and the scratch of the transforms.
Only computing it twice would show a flip there. A message is also open for the moment between its writer's check and the link's checksum
(`WrongBits.KnownIssue...`). To close that, every writer would have to hand its sum to the link; that was not built.
