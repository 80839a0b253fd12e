# A step was kept at a divergence from which a vortex can blow up

**Found by.** A model that read [the trials of the strongest vortices](../thin-cells.md#what-the-worst-cells-are).

**How it showed.** No job is known to have failed. Such vortices blew up from dt max|div| of about 13, and a run on 604 million points reached 21.

**Cause.** The guard of 8 only shortens the *next* step. The step itself was kept up to three times that.

**Fix.** A step is taken again at half the size from 12. The 21 was seen early in a synthetic start, where
[the step is now under half as long](step-too-long-at-the-wall.md). That large run was not repeated.

**Test.** `AStepIsTakenAgainBeforeALoneVortexCanBlowUp` in `tests/unit/stepping/bursts_test.cpp`. It tests the rule, and runs no such vortex.

**Cost.** Two more sweeps and about seven shorter steps, each time that it happens.
