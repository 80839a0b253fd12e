# A braked flow was refused as a moving frame

**Found by** a model that tested the fixes of starts.

**How it showed.** A start with backflow at its walls was refused, although 0.4.0 ran it.

**Cause.** Backflow counted as a frame even on cells too coarse to show its return to the wall.

**Fix.** It counts only where the cells resolve the walls.

**Test.** `test_a_braked_flow_is_no_moving_frame` in tests/system/test_doubtful_inputs.py.

**Cost.** Bare arrays in a frame along x pass on coarse cells, as in 0.4.0.
