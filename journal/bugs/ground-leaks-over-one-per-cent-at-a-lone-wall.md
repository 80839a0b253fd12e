# The fluid seeped through a lone wall at 3% of the friction velocity

**Found by.** A model that tested flows, forces and solid ground.

**How it showed.** So it did in turbulence too: the worst point had 1.5 to 2.5% in cubes, and 1.2 to 1.5% in a sinusoid.

**Cause.** The seepage goes as the step times the pressure's gradient, and no limit looked at it.

**Fix.** Each step measures the fastest velocity at which a solid point would be held, and the step keeps that at 0.7% of the friction velocity. The worst points of five
instants then had 0.56 to 0.95% in the cubes, and 0.66 to 0.78% in the sinusoid, on 48 x 32 x 24 cells. The wall has 0.37%.

It is found from the two pressures. The velocity in the ground is a small difference, whose rounding would move the step. Both it and the stress are smoothed
over some steps, since the pressure answers to a change of the step. Two layouts over cubes still agree within 1e-14, or 2e-6 in mixed precision.

**Test.** `UnderAHundredthOfTheFrictionVelocitySeepsThroughALoneWall`.

**Cost.** Those two turbulent flows take 1.65 and 1.44 times the steps. The stepping's state has format 7.
