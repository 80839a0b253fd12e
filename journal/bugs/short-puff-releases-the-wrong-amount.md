# A short pulse of a force's factor released the wrong amount

**Found by.** A model that tested flows, forces and solid ground.

**How it showed.** Puffs that were shorter than a few steps were 10 to 100% out.

**Cause.** The stages took the factor at their instants, and the step shrinks only so far for a table, or not at all with a fixed `dt`.

**Fix.** In a step that holds a corner, `Polyline::in_step` gives the stages a straight line with the step's exact mean, which any scheme of second
order integrates exactly. Its slope is cut to keep it within the step's true values, so no drag turns negative. The geostrophic wind and a canopy's velocity take it too.

A row's work had shared the first stage's forces, and would now have depended on the next step. It has its own, at the instant.

**Test.** `RandomTablesOfSourcesAndFluxes...`, `RandomTablesOfForcesAndWinds...` and `ARowDoesNotDependOnTheCornersInTheNextStep`.

**Cost.** Other bits from the first step that holds a corner. The forces' planes are prepared four times a step, not three.
