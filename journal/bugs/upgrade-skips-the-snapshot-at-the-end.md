# An upgrade could skip the snapshot at a job's end

**Found by.** A model that tested [an earlier fix](upgrade-skips-a-snapshot.md) from outside.

**How it showed.** With a fixed `dt`, a worker of 0.2.0 saved the step that falls just short of `end_time`, by `every_steps` or
for SIGTERM. A new leader, or a new solver, took that for the end. The job finished without its snapshot at that time, and in
the second case stood still for a minute first. Its final field is that very field, and an `extend` takes the snapshot.

**Cause.** The end was judged with an allowance for rounding, also at a save whose output was made with none.

**Fix.** The solver judges the end by the time up to which its output has been made. The leader reads the same mark in the
save's header. So such a job takes one more step, as it would have in 0.2.0, and makes its planes as well as its snapshot.

**Test.** `Solver.GoesOnToAnEndThatAnEarlierReleaseFellJustShortOf` and
`RoundedEnd.ASaveJustShortOfTheEndFinishesAJobOnlyIfItsSolverSaidSo`.

**Cost.** None.
