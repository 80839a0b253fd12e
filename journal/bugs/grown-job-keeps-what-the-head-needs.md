# A job that had grown kept workers that the head needed

**Found by.** An earlier model, which left it as a known issue.

**How it showed.** The head was resized down, and went on waiting.

**Cause.** Growth left no debt.

**Fix.** An attempt records its size before it grew while others waited. It goes back to that if the head can then start.
Recording the growth as having passed the head would have let that take all its workers.

**Test.** `Standing.AJobThatGrewMakesWayOnceTheHeadAsksForFewer`.

**Cost.** A second change of layout for that job, and an optional field in its record.
