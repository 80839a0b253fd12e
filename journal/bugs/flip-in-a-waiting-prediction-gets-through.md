# A flip in a prediction that waits for its correction got through

**Found by.** A model that looked for the one random flip of 120 that [got through with a precursor](../inflow.md).

**Cause.** The sum of the pressure solve's solution took in the ghosts ahead of the block, and not those behind it, which the correction
also reads. The planes' totals had no sum at all. In a periodic box both are used at once. A precursor's wait for the other flow's whole
sweep and solve, which is over a third of the step.

That flip's place was not kept, so it cannot be shown to be one of these. It may as well have lain
[beside a wall](a-walls-ghost-hides-a-flip-beside-it.md), or in [the arrays of an average](flip-in-lines-being-shifted-gets-through.md).

**Fix.** The solution's sum has the ghosts on all four sides, and `Totals` compares a checksum of its last results as the next sweep ends.
`WaitingPrediction` strikes each, and `tests/faults/flips/inflow.toml` is a case for the campaign.
