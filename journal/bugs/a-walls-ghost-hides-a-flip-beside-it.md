# A wall's ghost hid a flip in the cell beside it

**Found by.** A model that looked for the one random flip of 120 that [got through with a precursor](../inflow.md). Of 400 more, one got through
in a field. Solver processes gave two trials a second, so it wrote a loop in one process, in which a timer flipped a known cell of a field. Two of
6,613 got through, both in the top plane, during the stages.

**Cause.** A sweep compares one total for each field, over all its planes. The walls' ghosts are mirrored, and summed, again as each part of the halo
comes. If a cell beside a wall flipped after the first mirroring and before its tile read it, the tile's total had the flip in the cell, and the
expected total had it in the ghost. It needs no inflow, and **it changed the flow itself**. It was open for two planes, during the tiles that do not wait for the whole halo.

**Fix.** The walls' ghosts have a total of their own. See `SweepCheck.AGhostThatIsMirroredAgain...`.
