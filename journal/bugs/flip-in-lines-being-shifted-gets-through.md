# A flip in the lines that an average is shifting gets through

**Found by.** A model that ran `random_flips` with an average that keeps x, which the cases in `tests/faults/flips` then lacked.

**How it showed.** The case was `small.toml` with 96 x 32 x 48 cells on two ranks, in mixed precision, for ten steps. Its average kept x and
was sampled at every third step, and one plane was aligned and recorded at every step.

| | Flips | No effect | Caught | Crashed | Got through |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 379 | 298 | 73 | 1 | 7 |
| With the cheaper shift and the split sweep | 431 | 325 | 102 | 1 | 3 |
| After the sweep lost its strips, with `--attribute` | 263 | 203 | 57 | 0 | 3 |

Of the last three, two lay in `LineShifter`'s lines, and one in a message that it was filling. The others were not attributed.

**Cause.** The lines have no sum from their copying to their sending, nor from their return to their last use. A message gets its
checksum only as it is sent. Such a flip spoils one sample of a line of the average, and never the flow.

The kind was wider than that. The cells' products and the lines that they are added into, up to 8 MB each, had no sum either.
With an average that keeps x and z, the first flip that got through lay there.

**Fix.** Moving values keeps their `bit_sum`. So the lines are summed as they are copied, and the messages must have that sum as they
leave. Each batch is summed just after its transform, for the messages back, and again as it is unpacked, for the lines' last use.
`SummedRows` zeroes, fills and sums the two larger arrays a row at a time, and compares after their last use.
`small.toml` now has an average that keeps x. `LineShifter.AFlip...` and `SummedRows.AFlip...` strike each place.

That was not enough: 2 of 262 flips then got through in messages of 10 MB, between their copying and the mesh's checksum. So an average's messages
now carry their sum from end to end (`SummedRound`), which also takes the place of two checksums.
