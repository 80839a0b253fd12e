# A sound field between sliding walls was refused as being in another frame

**Found by.** A model that started random cases from their own fields.

**How it showed.** With a flow rate, slowly sliding walls and coarse cells, `run` said to subtract a speed from u.

**Cause.** The cells beside both walls were ahead of them, which was taken for a frame. A flow through the channel does
that too.

**Fix.** They may be ahead in the direction of the case's flow, if the profile goes on rising as a wall layer's does.

**Test.** `test_a_flow_through_coarse_cells_between_sliding_walls_is_no_frame` in `tests/system/test_foreign_starts.py`.

**Cost.** In such a case, a frame of under eight times the step between the first two cells passes.
