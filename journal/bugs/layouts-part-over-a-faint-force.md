# Layouts parted over a faint force

**Found by.** A model that tested the fixes of the step.

**How it showed.** Convection that a force of 1e-10 seeded differed between two layouts by 3.1e-9 after 100 steps.

**Cause.** [Finer ghosts](faint-noise-parts-layouts.md) were chosen only if the start itself had faint fluctuations.

**Fix.** They are also chosen if the case has `[[forces]]` and the start's velocity has no fluctuations. A disturbance near the round-off of stronger eddies
is not covered, so the manual has that limit again.

**Test.** `LayoutsAgreeOnConvectionThatAFaintMapSeeds`.

**Cost.** Other bits, and larger halos, for such new jobs in double.
