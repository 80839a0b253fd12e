# A backup that 0.2.0 made trusts a worker that has no note (open)

**Found by.** A model that tested the fixes for copies from outside.

**How it showed.** Such a backup was restored after the upgrade. The only worker that knew better had a zeroed note, or an
empty folder beside a majority that had been off since. The old records were shown, and a job's id was used again.

**Cause.** Two exceptions in `leader/roll_call.cpp` for workers that the records have as of an earlier release. They let what
those stored open with no administrator, though a worker's folder is missing or it never wrote a note.

**Fix.** None was tried. Without the exceptions those stored folders would need an `accept-loss`. Job ids could at least leap.
A backup that is made after the upgrade is not affected.

**Test.** `RollCall.KnownIssueAnEarlierReleasesCopyTrustsAWorkerWithoutItsNote` is expected to fail.
