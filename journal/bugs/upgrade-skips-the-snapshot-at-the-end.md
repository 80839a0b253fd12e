# An upgrade can skip the snapshot at a job's end (open)

**Found by.** A model that tested [an earlier fix](upgrade-skips-a-snapshot.md) from outside.

**How it showed.** With a fixed `dt`, a worker of 0.2.0 saved the step that falls just short of `end_time`, by `every_steps` or
for SIGTERM. A new leader, or a new solver, took that for the end. The job finished without its snapshot at that time, and in
the second case stood still for a minute first. Its final field is that very field, and an `extend` takes the snapshot.

**Cause.** The end is judged with an allowance for rounding, also at a save whose output was made with none.

**Fix.** None was tried. `is_complete` and `Run::at_end` should both allow none at a save that lacks `was_rounded`, which the
job's record does not yet say.

**Test.** `Solver.KnownIssueASnapshotAtTheEndIsSkippedIfAnEarlierReleaseFellJustShortOfIt` is expected to fail.
