# A two-dimensional CaNS run was refused for another cause

**Found by.** A model that tried CaNS's own examples.

**How it showed.** With one cell along y, the message asked for the `geometry.out` that the folder had, once for each precision.

**Cause.** One message served every fault of that file, and the reader tried both precisions in turn.

**Fix.** An axis of one cell is repeated over the case's length. The precision follows from the sizes of the files, so each fault has
one message.

**Test.** `test_a_two_dimensional_run_is_repeated_along_its_third_axis` in `tests/system/test_cans_checkpoints.py`.

**Cost.** None.
