# Smooth hills on a plain were refused as a fence

**Found by.** A model that tested the clients and starts. 0.4.0 took such maps.

**How it showed.** Of 20 smooth random reliefs that a level floor cut off at their mean, 9 were refused.

**Cause.** The tip of a hump that just breaks the floor is a short row of thin crests on level ground. The rule for posts excused low tips, but that for rows of three did not.

**Fix.** Both now need a drop of a fifth of the map's range. These are the refusals among 20 maps of 192 x 192 cells, before and after:

| Scale of the spectrum, in cells | Floor at the mean | One standard deviation above | Two |
| --- | --- | --- | --- |
| 16 | 0, 0 | 2, 0 | 0, 0 |
| 8 | 9, 0 | 18, 1 | 19, 9 |
| 4.8 | 20, 6 | 20, 20 | 20, 20 |

The maps that are still refused have thin crests that are high, or that stand in long rows.

**Test.** `Ground.AHumpThatJustBreaksALevelFloorIsNoFence`.

**Cost.** A fence of under eight cells passes, as in 0.4.0, if the map has something five times as high.

**Since 0.6.0.** These rules are gone. Such a map passes, or [is asked about](../doubtful-inputs.md) and passes with `heights = "smooth"`.
