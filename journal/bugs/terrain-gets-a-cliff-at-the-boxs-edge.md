# Terrain got a cliff at the box's edge

**Found by.** A model that ran a real elevation model.

**How it showed.** An even slope of 1 in 27 ended in a drop of 0.15, which was 63 times its other steps. Nothing said so.

**Cause.** A map repeats, and its edges were not compared.

**Fix.** A new job is refused until `surface.taper` blends the edges, or is 0. [The rule](../doubtful-inputs.md#maps-of-heights) spares roughness and the sides of blocks.

**Test.** `Ground.EdgesThatDoNotMeetAreAskedAbout`, `ATaperJoinsTheEdgesAndLeavesTheRest` and `RidgesHillsAndThickBodiesNeedNoKey`.

**Left.** A cliff passes if it is under 3% of the heights' range, or if most of it has a step of the same size along the same line.
