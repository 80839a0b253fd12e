# Layouts parted over a flow that grew from faint noise

**Found by.** A model that [compared layouts](double-layouts-part-at-a-threshold.md). The promise was then narrowed, in the belief that no cure was possible.

**How it showed.** Convection from a `noise` of 1e-10 differed between two layouts by up to 1e-7 within 100 steps.

**Cause.** In double, a ghost of the velocity or the pressure was rounded to the last bit of the flow's usual speed, however small the fluctuation.
A tiny one kept only a few digits at each cut.

**Fix.** If any field starts with fluctuations under 1e-4 of its usual size, the job's ghosts are rounded by their own size. Four such flows that
parted by 1.1e-10 to 2.6e-9 now agree within 2e-15. Doing so always would change every job's bits in double.

Not covered: a disturbance that first decays to the round-off, or that arises only later. Neither was tried.

**Test.** `LayoutsAgreeOnConvectionThatGrowsFromFaintNoise`.

**Cost.** Other bits, and larger halos, for such new jobs. A save of 0.4.0 goes on as it was.
