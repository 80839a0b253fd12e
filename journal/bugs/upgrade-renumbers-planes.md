# After an upgrade, planes had other numbers in a new folder (partly open)

**Found by.** A model that tested the clients.

**How it showed.** A job of 0.2.0 recorded a plane at x = 1 and then at 2, and the new build moved it to 3. The run's folder had
them in that order, and a new export as 2, 3, 1. Each file's `position` and values were right.

**Cause.** 0.2.0 kept no list of a job's planes, so the list begins with those of the case at its first change under the new build.
An export numbered the listed planes before any others.

**Fix.** A recorded plane that is not listed is older than the list. Up to the last such one, the records give the order.

**What is left.** Planes that 0.2.0 only put in another order are all listed. Their records look like those of a later job whose first
ones were archived, and there the list is right. Nor does the cluster know a dropped plane whose records it has let go.

**Test.** `RecordFiles` in `tests/unit/files/record_files_test.cpp`. Its `KnownIssue` is expected to fail.

**Cost.** None.
