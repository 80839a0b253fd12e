# A weak first save gave no warning

**Found by.** A model that tested the core under faults.

**How it showed.** `protection` was 0, with no warning.

**Cause.** The warning left out a fallback that is the job's start.

**Fix.** It names any fallback.

**Test.** `WeakSaves.StatusWarnsOfAFirstSaveThatIsWeak`.

**Cost.** None.
