# In double, two layouts can round a scalar's limit differently (open)

**Found by.** The model that [rounded that limit](faint-scalars-let-round-off-set-the-step.md), as an estimate. Another then
reproduced it, by halving an interval of `cfl` until the two layouts lay on either side of a threshold.

**How it shows.** One step differs by one part in 32 to 64, and the layouts then differ by more than 1e-10. Both steps are within
every limit, so each flow is as accurate as any other. Shown steps are repeated at their shown sizes, and are not touched.

**Cause.** The limit has the rounding of the scalar's mean in it. Six bits hide that, except at a threshold.

**Fix.** Tried, and undone. A continuous limit parted the layouts by 9e-10 in an ordinary scan, which is far more often. Steep ramps between
the thresholds would only magnify the noise where they lie. Holding the means relative to the scalar's origin would make it
rarer, and not rule it out, at the price of other bits and another format for every job with a scalar.

The last try made the limit continuous, advanced only the change of each plane's mean, and kept what the sum rounds away in the
fluctuation. The worst of 2,600 random cases then parted by 1.7e-11. But a model that tested it from outside found that near rest a
buoyant scalar's kept rounding set the step: stable conduction from 300 to 301 took six times the steps, and layouts parted by 8e-6,
where they had not parted at all. Probably the buoyancy takes the fluctuation to have no mean. That is far commoner than a threshold.

The same model showed that convection which grows from noise of 1e-10 on a mean of 300 parts by 1e-7, with or without that change.

**Test.** `OneSolve.KnownIssueLayoutsPartAtAThresholdOfTheScalarsLimit` is expected to fail.
