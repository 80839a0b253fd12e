# A short pulse of a wall's flux was lost

**Found by.** A model that tested flows, forces and solid ground.

**How it showed.** Pulses put in 16 to 100% too little.

**Cause.** As for [a factor](short-puff-releases-the-wrong-amount.md). A wall's value and velocity were sampled likewise.

**Fix.** The ghosts keep the instants' values, which rows and saves need, and `MeanEquations::added_by_tables` gives each stage the difference.
A flux takes the same straight line as a factor.

For a value or a velocity, that line would end the step away from the wall's true value. By my estimate, the row after an ordinary ramp's corner would then have a stress 5 to 40% out.
So `Polyline::between_ends` keeps both ends, and the two inner stages make up the integral.

**Test.** `RandomTablesOfSourcesAndFluxes...` and `RandomTablesOfAWallsValueAndVelocity...`.

**Cost.** Other bits from the first step that holds a corner.
