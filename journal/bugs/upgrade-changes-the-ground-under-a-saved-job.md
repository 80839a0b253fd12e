# An upgrade changed the ground under a saved job

**Found by.** A model that tested the fixes of the step.

**How it showed.** The steady drag of a job that 0.4.0 had saved leapt to 2.4 times itself, and settled 10% higher. No release had this bug.

**Cause.** The first fix of [thin fences](wind-blows-through-a-thin-mapped-fence.md) raised the surface beside every peak, in stored jobs too.

**Fix.** That was undone. The ground is built as in 0.4.0, and only a new job is refused for a thin fence.

**Test.** `Ground.RandomRoughnessIsAcceptedAndStaysBilinear` and `Ground.AFenceOfOneCellIsRefusedOnlyInANewJob`.

**Cost.** None.
