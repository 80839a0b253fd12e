# A flip and a later crash paused a job for good

**Found by.** A model that flipped bits in a solver's memory.

**How it showed.** Every `resume` departed from the shown rows at the same step, and no machine was named.

**Cause.** The leader took the shown rows for the truth, and did not notice that its replays agreed.

**Fix.** Two replays that agree [outvote the rows](../after-an-alarm.md), and the job goes on with a marked break.

**Test.** `WrongBits.ReplaysThatAgreeGoOnPastRowsThatWereWrongAndMarkTheBreak`, and the same on real processes, with a solver
that rounds towards zero.

**Cost.** One more replay, up to the step that differs.
