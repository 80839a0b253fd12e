# In double, two layouts could round a scalar's limit differently

**Found by.** The model that [rounded that limit](faint-scalars-let-round-off-set-the-step.md), as an estimate. Another then
reproduced it, by halving an interval of `cfl` until the two layouts lay on either side of a threshold.

**How it showed.** One step differed by one part in 32 to 64, and the layouts then by 1.7e-4, where 1e-10 is promised. Each flow was
as accurate as any other.

**Cause.** A mean of 300 rounds by 6e-14, differently on each layout. The flow stirred that into faint fluctuations, whose error sets
the step. Rounding the limit to six bits hid this, except at a threshold. No shape of the limit can mend it: a flat one must jump
somewhere, and a sloping one passes the noise on. The noise itself had to go.

**Fix.** The limit is continuous. In double a sweep advances only the change of each plane's mean. What the sum then rounds away, the
*remainder*, is held beside the mean, and the next sweep begins from it. Saves hold the remainders too.

**What was tried.** Each row is 480 seeded flows on 16³ cells, for 100 steps on one pencil and on two, with either scheme. A quarter are Ekman
layers with a flux at the walls, a quarter are channels, most of them buoyant, and half are stable layers at rest with noise of 0 to 1e-2 of
their range. The means are 0, 300 and 10,000, the ranges 1e-4 to 1, and the Prandtl numbers 0.7 to 50. The last column is the time that the 100 steps
reach, over that with six bits.

| Limit | Gaps over 1e-10 | Worst gap | Time reached |
| --- | --- | --- | --- |
| Six bits, as before | 0, since a scan does not find a threshold | 1.8e-12 | 1 |
| Continuous, and nothing else | 10 | 5.1e-9 | 1 to 1.04 |
| Continuous, and a squared bend under 1e-16 of the squared mean is excused, not 1e-25 | 1 | 1.6e-10 | Up to 14; over 1.05 in 155 |
| Likewise, 1e-12 | 0 | 2.0e-12 | Up to 14; over 1.05 in 177 |
| The remainder goes into the fluctuation | 0 | 1.8e-12 | Down to 0.19; under 0.99 in 31 |
| Likewise, fading out where the fluctuations are under 1e-10 of the mean | 0 | 1.8e-12 | 1 to 1.04 |
| Likewise, under 1e-7 | 1 | 1.4e-9 | 1 to 1.04 |
| **The remainder is held apart** | 0 | 1.8e-12 | 1 to 1.04 |

A gap of 1.8e-12 is the last bit of 10,000. With the chosen design, 360 further flows had none larger. Half of those have a wall whose value changes.

A floor under the bend was my first guess. But a floor that hides the mean's rounding also switches the limit off for a weak scalar
on a large mean, so its accuracy would depend on where its zero lies.

The remainder in the fluctuation was the previous try ("Round a scalar's limit on the step again", 74c0fd96, undid it). It needs no new
format. But buoyancy acts on it, so near rest it set the step: stable conduction from 300 to 301 took six times the steps, and layouts parted by 8e-6.
The two layouts' steps differed by over 1e-10 of themselves in 52 of these flows. Fading it out leaves that in one, and works only in a window:
too low lets the buoyancy see it, and too high brings the noise back. Held apart, no force can see it, no flow had such steps, and there is nothing to tune.

**What is left.** A flow that grows from noise near the rounding magnifies whatever the layouts round differently, starting with that noise.
Convection from 1e-10 on a mean of 300 was seen to part by 1e-7. No rule for the step can help, but [finer ghosts did](faint-noise-parts-layouts.md).

**Test.** In `tests/unit/stepping/rounding_test.cpp`. `NoThresholdOfTheScalarsLimitPartsTwoLayouts` was the expected failure.
`TheRoundingOfAMeanDoesNotSetTheStepNearRest` has the case that undid the previous try, and `ASaveKeepsTheRemaindersOfAScalarsMeans` the save.

**Cost.** A few more passes over the mean profiles in a step, and `ny` doubles for each scalar in a manifest. Jobs with a scalar have other
bits in double, so the arithmetic has another fingerprint. Their step is up to 3% longer where this limit sets it, since the rate was rounded up.
Mixed precision, and flows without scalars, keep their bits.

The cure was out again for a while (fcc19d67). With another fingerprint no lost save of 0.3.0 can be rebuilt, and the way out that is then left, a branch,
[did not work](branch-with-a-lost-start-stays-finished.md) in two of that release's interrupted clusters.
