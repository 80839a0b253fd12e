# The wind blew through the upper half of a thin fence

**Found by.** A model that tested flows, forces and solid ground.

**How it showed.** A fence of one cell stopped the flow only up to half its height.

**Cause.** A map's crest stands at a cell's centre, and the points of u on either side saw the bilinear surface half way down.

**Fix.** `lift_at` raises the surface at both points, until the higher is level with the crest. That is continuous in the map, and of second order on a smooth one.
The fluid that it covers counts with the open points of its plane, so the volume stays true. Below the crest, u is now 0.5% of the friction velocity.

A refusal would also have met every random roughness. Moving the whole fence onto one face would keep its volume, but leaves a diagonal fence open.

**Test.** `Ground.AFenceOfOneCellStopsTheFlowUpToItsCrestAndKeepsItsVolume`.

**Cost.** Other bits over any map with a peak of one cell.
