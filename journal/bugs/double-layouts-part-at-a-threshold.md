# In double, two layouts could round a scalar's limit differently

**Found by.** The model that [rounded that limit](faint-scalars-let-round-off-set-the-step.md), as an estimate. Another then
reproduced it, by halving an interval of `cfl` until the two layouts lay on either side of a threshold.

**How it showed.** One step differed by one part in 32 to 64, and the layouts then by 1.7e-4, where 1e-10 is promised. Each flow was
as accurate as any other.

**Cause.** A mean of 300 rounds by 6e-14, differently on each layout. The flow stirred that into faint fluctuations, whose error sets
the step. Rounding the limit to six bits hid this, except at a threshold.

**Fix.** The limit is continuous, and the mean's rounding no longer reaches it. In double a sweep advances only the change of each
plane's mean, and what the sum then rounds away stays in the fluctuation. So saves keep their format. These are the gaps after 100 steps
in the test's Ekman layer, with `rk3` and with one solve:

| With a continuous limit | Gaps |
| --- | --- |
| Alone | 6.7e-9, 1.8e-9 |
| Means count from the profile's least value | 1.9e-10, 8.5e-12 |
| They count from its middle, and the excuse for a bend's own mean is left to floats | 6e-14, 6e-14 |

With `rk3`, what is rounded away changes between the stages, and so showed in that excuse. One origin for all planes still left
2.8e-11 where a source lifts a uniform core from 0, so each plane has its own.

A scalar without fluctuations must get none, or unstable conduction would convect by itself. I first decided that plane by plane.
That left a jump of one rounding where the fluctuations end, and a gap of 4.7e-11. It is now decided by the greatest variance.

The worst of 2,600 random cases is 1.7e-11. They have means of 0 to 10,000, Prandtl numbers up to 100, sources, sponges, buoyancy and
walls that change. A changing wall's value is still rounded at its own size.

**Test.** `NoThresholdOfTheScalarsLimitPartsTwoLayouts` and `TheStepHasNoJumpAsAnErrorGrows` fail with the six bits.
`LayoutsAgreeWhereAFaintScalarSetsTheStep` fails with the continuous limit alone, and `TheRoundingOfAMeanDoesNotStartConvection` if the
rest is always kept. All are in `tests/unit/stepping/rounding_test.cpp`.

**Cost.** A few more passes over the mean profiles in a step. Jobs with a scalar have other bits in double, and a step up to 3% longer
where this limit sets it. Mixed precision, and flows without scalars, keep their bits.
