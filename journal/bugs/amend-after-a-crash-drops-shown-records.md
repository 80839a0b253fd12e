# An `amend` after a crash dropped the records of shown steps

**Found by.** A model that tested the solver's jobs under faults from outside.

**How it showed.** A job had saved step 194 and shown 1,216 when it lost a worker. Its planes and probes were turned off
while it waited. They then ended at step 194, with no warning.

**Cause.** The attempt that computed the shown steps again was given the amended settings.

**Fix.** A change of `[output]` leaves the earlier settings in the attempt's record (`shown_with`). While steps are
unsaved, each new attempt gets that output, catches up, saves, and only then starts with the new one. One earlier output
is kept, so a job that goes back to a save from before an amendment that it had already acted on computes those steps
with the present output.

**Test.** `AmendedOutputSparesTheStepsThatWereShownBeforeACrash` in `tests/unit/leader/awkward_orders_test.cpp`, for an
order before the crash, during the wait and while catching up.

**Cost.** One more save and restart in that case.
