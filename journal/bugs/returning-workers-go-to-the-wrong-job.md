# Returning workers go to the wrong job, or to none

**Found by.** A model that tested the fixes for racks.

**How it showed.** A resized job that had lost one worker took another job's too. And a worker idled for a job that grows only by two.

**Cause.** Workers are held back by their number alone, and only from jobs that have lost none.

**Fix.** None has been tried.

**Test.** `Growth.KnownIssue*`.
