# An edited field of millrace's own was moved along x

**Found by.** A model that tested the clients and starts.

**How it showed.** A puff that was added at x = 1 began at 3.88, behind the turbine.

**Cause.** A plain channel's field was taken to be alike at every x, so its cells kept their order although its frame had moved.

**Fix.** It is laid by its x if the new case has a further scalar, or anything that stands in the flow. An edit of the velocity
alone, between two plain cases, is still moved. Nothing in the file shows it, and laying every field by its x would roll the
arrays of every plain branch.

**Test.** `test_a_puff_that_is_added_to_an_own_field_lies_where_its_x_says`. Its twin with a jet is expected to fail.

**Cost.** Such branches begin rolled by whole cells.
