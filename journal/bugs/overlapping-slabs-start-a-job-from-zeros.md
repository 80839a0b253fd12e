# Overlapping slabs started a job from zeros

**Found by.** A model that tested orders, uploads and the HTTP API from outside.

**How it showed.** Slabs of planes 0 to 8 and 7 to 15 of 16 were accepted, and the job finished with another flow.

**Cause.** The slabs' sizes were only added up.

**Fix.** `is_tiling` checks that the boxes' signed corners cancel those of the grid, which is exact and takes n log n.
It is asked when an upload begins and when a job takes it.

**Test.** `test_slabs_that_overlap_and_grids_of_no_channel_are_refused` in `tests/system/test_uploaded_fields.py`.

**Cost.** None.
