# Full coordinators left a crashed job's steps unsaved

**Found by.** An earlier model, which left it as a known issue.

**How it showed.** The job waited for room, with shown steps unsaved.

**Cause.** No job could start while room was lacking.

**Fix.** Catching up needs no new rows, so it gets three tries.

**Test.** `Shares.AJobThatHasJustCrashedSavesItsShownStepsBeforeItWaitsForTheCoordinatorsDisks`.

**Cost.** None.
