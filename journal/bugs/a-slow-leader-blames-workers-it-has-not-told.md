# A slow leader blamed workers that it had not told

Assignments left 500 at a time in the order of the workers' names, while the limits for starting ran from the decision. With
thousands of workers, or a small core, the last were blamed, and each new attempt failed in the same way.

All ranks are now told at once, by [one sheet](../sheet-and-tree.md), and deafness counts from when that leaves.
`Scale.ASlowLeaderIsOnlySlow` holds it, and made ten attempts of one crash before.
