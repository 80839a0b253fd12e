# A ramped force was taken for no flow

**Found by.** A model that tested the flows and their branches.

**Symptom.** A stable layer that a map drove had no wall units, and never converged.

**Cause.** The expected friction counted only `force_x`, at time 0.

**Fix.** The extremes follow the factors, and `force_z` counts.

**Test.** `MappedForces.AreExpectedToDriveAFlowWheneverTheyAct`.

**Cost.** The automatic frame of a new case with such a factor may differ.
