# An uploaded grid was never checked

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** Heights from 0 to 2, falling heights and half a channel each gave another flow in silence. A grid
without lengths killed solvers with SIGFPE.

**Cause.** Only the command checked a start's grid.

**Fix.** The check is now in `grid/start_grid`, and the leader makes it too: when the upload begins, and against the
case when a job takes it.

**Test.** `test_slabs_that_overlap_and_grids_of_no_channel_are_refused` in `tests/system/test_uploaded_fields.py`.

**Cost.** None.
