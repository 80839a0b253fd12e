# Errors in `--set` values cited lines that the file lacks

**Found by.** A model that ran studies as a researcher.

**How it showed.** "line 14" of a file of 11 lines. `initial.time` was told that `time` belongs at the top of the file.

**Cause.** `--set` edits the text, and the edited text was parsed. That also moved the numbers of all later lines.

**Fix.** A complaint looks its value up in the file itself, and has no line if the file lacks it. `initial.time` points to `step`.

**Test.** `LeavesComplaintsWithTheLinesOfTheFile` and `PointsFromATimeOfTheStartToItsStep` in `tests/unit/case/case_file_test.cpp`.

**Cost.** None.
