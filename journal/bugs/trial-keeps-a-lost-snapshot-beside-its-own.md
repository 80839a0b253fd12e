# After an upgrade, a lost snapshot stayed beside the one that a trial made for it

**Found by.** A model that read the queue's changes, and tried to break them on real clusters.

**How it showed.** 78634f5 took a snapshot at step 301, and it was lost. A trial by the new build took it at step 300.
Both were listed, and `export` failed at the lost one.

**Cause.** Since [times are rounded](snapshot-at-the-last-step-is-never-taken.md), such a snapshot is due a step sooner.
A snapshot replaced only one of the same step.

**Fix.** A lost snapshot that a trial has passed over goes once the trial's own, of the step before, is fully protected.

**Test.** `ALostSnapshotGoesOnlyIfATrialHasTakenItAStepSooner` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** The snapshot is then a step earlier than it was.
