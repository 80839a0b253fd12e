# An edited field of millrace's own was moved along x

**Found by.** A model that tested the clients and starts.

**How it showed.** A puff that was added at x = 1 began at 3.88, behind the turbine.

**Cause.** A plain channel's field was taken to be alike at every x, so its cells kept their order although its frame had moved.

**Fix.** Every field is laid by its x, from a file or a job. The first fix did so only if the new case had a further scalar or anything
that stands in the flow, which missed an edit of the velocity alone.

A sum of the values in the file could tell an edited field, and spare the others. It was not built: a disturbed branch would then
lie elsewhere than its undisturbed twin, and 0.4.0's files have no sum.

**Test.** `test_a_puff_that_is_added_to_an_own_field_lies_where_its_x_says`, and its twin with a jet.

**Cost.** Branches begin rolled by whole cells. Tests that compared one with its parent by index now roll the parent, with the same limits.
