# Flipped bits went unseen in a restore, a transposing solve and an export

**Found by.** The model that built [the checks of memory](../memory-checks.md), which listed them as left open.

**How it showed.** A bit that flipped while a field was being read became part of the job's flow. One in an export's tile reached the
file. One in a transposing solve changed the pressure, and was seen only if the divergence grew large.

**Cause.** Each took its first sum only after its values had waited: for other chunks, other workers, or the next pass.

**Fix.** A read now returns the sum that its values had when their chunks passed their checksums, and every source on the way adds
those of its parts. The last user compares it. The sum is of 32-bit words, since a chunk may end anywhere in an array of either precision.
A plain `read` compares it before it returns. The chunks that a reader keeps for the next box are checked too, and fetched again if wrong.

A coordinator that relays a box sends that sum with it. No sum outlasts the arithmetic of the statistics, so an export computes them twice.

A transposing solve keeps one running sum. Each task adds the difference that it makes, so a flip between two tasks lasts to the end.

| Option that lost | Why |
| --- | --- |
| Read everything twice, and compare | It covers arithmetic too, but doubles the traffic of every recovery and export |
| Store each array's sum in the save | A new format, and nothing for older saves or for a box |
| A sum for each pass of the solve | The transposes cut the array anew, so each would need its own rule |

**Test.** `Restore.AFlipInAFieldThatIsBeingReadIsFound`, `TransposingSolve.AFlipBetweenItsPassesIsFound` and `WrongBitsInAnExport.*`.

**Cost.** About five more passes over what is read, and fourteen in a transposing solve, most of them in the cache. `--aligned` shifts each
line twice, and a field in chunks is read back. An export reads and computes its statistics twice, but for the spectrograms.

**Left.** A start while it is made or interpolated. In an export: local averages, the series by window, rows, and the buffers of the HDF5 and CSV writers.
[Those were closed later](flips-in-starts-sheets-and-exports.md).
