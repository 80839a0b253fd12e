# A map on other heights was taken by index

**Found by.** A model that tested maps and other input files.

**Symptom.** After a change of `stretch`, a source acted at 0.09 for 0.31.

**Cause.** The reader did not know the grid. It checked that y rose, and dropped it.

**Fix.** The grid is read first, and each coordinate is compared with its cell's centre, to the tolerance that start fields have. Numbers
that only count the cells state nothing, and pass. The key `data` gained a mark of the cells' sizes, since an exported case with a new
`stretch` had the same fault.

**Test.** `test_a_force_is_not_laid_at_other_heights`, `test_a_maps_data_is_not_carried_to_other_cells`.

**Cost.** Coordinates on the cells' faces, or in metres, are refused for a new job.
