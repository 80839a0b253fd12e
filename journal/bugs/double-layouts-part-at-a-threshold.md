# In double, two layouts can round a scalar's limit differently (open)

**Found by.** The model that [rounded that limit](faint-scalars-let-round-off-set-the-step.md), as an estimate. Another then
reproduced it, by halving an interval of `cfl` until the two layouts lay on either side of a threshold.

**How it shows.** One step differs by one part in 32 to 64, and the layouts then differ by more than 1e-10. Both steps are within
every limit, so each flow is as accurate as any other. Shown steps are repeated at their shown sizes, and are not touched.

**Cause.** The limit has the rounding of the scalar's mean in it. Six bits hide that, except at a threshold.

**Fix.** None. A continuous limit parted the layouts by 9e-10 in an ordinary scan, which is far more often. Steep ramps between
the thresholds would only magnify the noise where they lie. Holding the means relative to the scalar's origin would make it
rarer, and not rule it out, at the price of other bits and another format for every job with a scalar.

**Test.** `OneSolve.KnownIssueLayoutsPartAtAThresholdOfTheScalarsLimit` is expected to fail.
