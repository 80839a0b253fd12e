# In double, two layouts can round a scalar's limit differently (open)

**Found by.** The model that [rounded that limit](faint-scalars-let-round-off-set-the-step.md), as an estimate. Another then
reproduced it, by halving an interval of `cfl` until the two layouts lay on either side of a threshold.

**How it shows.** One step differs by one part in 32 to 64, and the layouts then differ by more than 1e-10. Both steps are within
every limit, so each flow is as accurate as any other. Shown steps are repeated at their shown sizes, and are not touched.

**Cause.** The limit has the rounding of the scalar's mean in it. Six bits hide that, except at a threshold.

**Fix.** Tried, and undone. A continuous limit parted the layouts by 9e-10 in an ordinary scan, which is far more often. Steep ramps between
the thresholds would only magnify the noise where they lie. Holding the means relative to the scalar's origin would make it
rarer, and not rule it out, at the price of other bits and another format for every job with a scalar.

An earlier try made the limit continuous, advanced only the change of each plane's mean, and kept what the sum rounds away in the
fluctuation. The worst of 2,600 random cases then parted by 1.7e-11. But a model that tested it from outside found that near rest a
buoyant scalar's kept rounding set the step: stable conduction from 300 to 301 took six times the steps, and layouts parted by 8e-6,
where they had not parted at all. Probably the buoyancy takes the fluctuation to have no mean. That is far commoner than a threshold.

The same model showed that convection which grows from noise of 1e-10 on a mean of 300 parts by 1e-7, with or without that change.
No rule for the step can help there, and the promise now says so.

**A cure, not yet in force.** No shape of the limit can mend this: a flat one must jump somewhere, and a sloping one passes the noise on. The noise itself
has to go. So a sweep advances only the change of each plane's mean, and what the sum then rounds away, the *remainder*, is held beside the mean.

Each row is 480 seeded flows on 16³ cells, for 100 steps on one pencil and on two, with either scheme. A quarter are Ekman
layers with a flux at the walls, a quarter are channels, most of them buoyant, and half are stable layers at rest with noise of 0 to 1e-2 of
their range. The means are 0, 300 and 10,000, the ranges 1e-4 to 1, and the Prandtl numbers 0.7 to 50. The last column is the time that the 100 steps
reach, over that with six bits.

| Limit | Gaps over 1e-10 | Worst gap | Time reached |
| --- | --- | --- | --- |
| Six bits, as now | 0, since a scan does not find a threshold | 1.8e-12 | 1 |
| Continuous, and nothing else | 10 | 5.1e-9 | 1 to 1.04 |
| Continuous, and a squared bend under 1e-16 of the squared mean is excused, not 1e-25 | 1 | 1.6e-10 | Up to 14; over 1.05 in 155 |
| Likewise, 1e-12 | 0 | 2.0e-12 | Up to 14; over 1.05 in 177 |
| The remainder goes into the fluctuation | 0 | 1.8e-12 | Down to 0.19; under 0.99 in 31 |
| Likewise, fading out where the fluctuations are under 1e-10 of the mean | 0 | 1.8e-12 | 1 to 1.04 |
| Likewise, under 1e-7 | 1 | 1.4e-9 | 1 to 1.04 |
| **The remainder is held apart** | 0 | 1.8e-12 | 1 to 1.04 |

A gap of 1.8e-12 is the last bit of 10,000. With the last design, 360 further flows had none larger. Half of those have a wall whose value changes.

A floor under the bend was my first guess. But a floor that hides the mean's rounding also switches the limit off for a weak scalar
on a large mean, so its accuracy would depend on where its zero lies.

The remainder in the fluctuation is the earlier try above. Buoyancy acts on it, and the sweep shows that fault again.
The two layouts' steps differed by over 1e-10 of themselves in 52 of these flows. Fading it out leaves that in one, and works only in a window:
too low lets the buoyancy see it, and too high brings the noise back. Held apart, no force can see it, no flow had such steps, and there is nothing to tune.

The commit "Carry what a scalar's mean rounds away, and make its limit continuous" has that design and its tests, and the next one takes it out.
It passes the threshold's test, the stable layer near rest, and a resume to the bit. It costs `ny` doubles for each scalar in a manifest, as format 6 of
the stepping state. Mixed precision and flows without scalars kept 0.3.0's rows to the bit, in 13 small cases of 60 steps.

It was taken out for what any change of bits costs. One fingerprint covers every kind of job, so the build can then rebuild no lost save of 0.3.0,
even of a job without a scalar. Two tests in `tests/system/test_stored_interruptions.py` then failed, since the way out that is left did not hold:

- `test_a_fallback_still_serves_when_the_weak_save_is_lost`: a branch at step 20 stays `finished`, with a save that cannot be made whole and no `reason`.
- `test_a_job_in_a_replay_ends_it_or_says_how_if_the_workers_never_return`: a branch from the fallback's step 20 is refused, as "no snapshot at step 20".

Both have been [mended](branch-with-a-lost-start-stays-finished.md), so the cure should go in with the next change of bits.

**Test.** `OneSolve.KnownIssueLayoutsPartAtAThresholdOfTheScalarsLimit` is expected to fail.
