# A thin fence on a footing is still accepted

**Found by.** A model that tested starts and statistics.

**How it showed.** A fence of one cell is accepted, and lets the wind through, if it stands on a footing and is 14 cells
long, or if the footing has 45% of its height.

**Cause.** Only the length of a row told a fence from roughness, so a post and any short fence passed too.

**Fix.** A thin crest of any length is refused if it stands free, most cells around it lie in line with their neighbours, and its drop is a fifth
of the map's range. Across the stream, a crest with hollow sides is also thin if its drop is over half of its ridge's height.
That let the limit for other crests ease, which had refused an exponential ridge (`ARidgeWithHollowSidesIsNoFence`).
The check now visits only the map's window, so its time no longer grows with the zeros around it.

Of 27 kinds of map, with four seeds each, one map was newly refused: a row of noise, correlated over two cells and drawn out along z.
The rest were white, Gaussian, fractal and clipped roughness, scattered hemispheres, cones, boxes and cylinders, and ripples, riblets and pyramids.

**Test.** `Ground.APostOrAFenceOfAnyLengthIsRefusedOnAFootingAndOnAHill`. `APostOfTwoCellsStopsTheFlowUpToItsCrest` holds the remedy,
and `TheCornerOrTheTipOfAThickBodyIsNoPost` the other side.

**Cost.** None in a step.

**Since 0.6.0.** These rules are gone, and [the case is asked](../doubtful-inputs.md).
