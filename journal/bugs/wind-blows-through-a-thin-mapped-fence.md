# The wind blew through the upper half of a thin fence

**Found by.** A model that tested flows, forces and solid ground.

**How it showed.** A fence of one cell stopped the flow only up to half its height.

**Cause.** A map's crest stands at a cell's centre, and the points of u on either side saw the bilinear surface half way down.

**Fix.** `require_no_thin_fence` refuses a new job whose map has eight sharp crests of one cell in a row, straight or oblique. Random roughness has such crests, but they do not line up.
Three are enough where the ground beside them is level within a twentieth of their height.
A model that tested that fix found that a fence on a footing passed, so sixteen blunter crests across the stream are refused too (`AFenceOnAFootingIsRefusedButNotARidge`).

The first fix raised the surface beside every peak. It was undone, since it [changed the ground under stored jobs](upgrade-changes-the-ground-under-a-saved-job.md)
and [raised the drag of roughness](lifted-peaks-raise-the-drag-of-random-ground.md). Moving the whole fence onto one face would leave a diagonal fence open.

**Test.** `Ground.AFenceOfOneCellIsRefusedOnlyInANewJob` and `Ground.AShortFenceOfOneCellIsRefusedToo`.

[Posts and shorter fences](thin-fence-on-a-footing-is-still-accepted.md) were refused later.

**Left.** A stored job keeps its leaking fence. A post or a short fence among roughness, or a low one, passes for roughness.
To refuse those would refuse every random map, and to lift them is the first fix again. A stored job must go on over the ground that it had.
The two `Ground.KnownIssue...` tests are expected to fail.

**Since 0.6.0.** These rules are gone. [The case says](../doubtful-inputs.md) whether such heights are smooth or blocks, and a block of one cell holds the flow.
