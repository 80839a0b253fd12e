# A puff switched off a scalar's limit on the step

**Found by.** A model that tested the fixes of the step.

**How it showed.** Long after a short puff, a scalar's rms was 21% low. No release had this bug.

**Cause.** The excuse for [a scalar that rises as a whole](mixed-layouts-part-over-a-uniform-source.md) took each factor's peak, for the whole job, and took every map for a uniform one.

**Fix.** `free_rise` is now the faster of the rise in this step and the mean rise so far. Of a map that varies within planes, only the part that all cells share counts.

**Test.** `OneSolve.AScalarStillLimitsTheStepAfterAPuff`.

**Cost.** Such jobs take short steps again.
