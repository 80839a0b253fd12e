# A long step missed the integral of a wall's table

**Found by.** A model that studied the step.

**How it showed.** A wall's ramp, whose integral is 0.2145, delivered 1.9e-5 and 2.2e-5 too much in steps that were long by shares of 0.3 and 0.5. At a share of 1 it was 2.6e-8.

**Cause.** A table's integral needs the viscous weights to be of second order. The plain and the long set each are, the latter to its five digits.
But the condition is not linear, since the stages' times move too, so a mix of the two sets missed it by 5e-4.

**Fix.** `stages_of` takes the third stage's weight on the older velocity from that condition. It moves by at most 0.0013, out of 0.27.

**Option not taken.** A correction in `added_by_tables` alone would have kept the bits of flows without tables. It would also have left the implicit viscous term of first order.

**Test.** `Timetables.AWallsTableDeliversItsIntegralInLongSteps`, to 1e-11.

**Cost.** Other bits in every long step, and no more work. A plain channel of 48 x 64 x 48 cells differs by 3e-6 after 150 steps, and its mean step by 1e-8 of itself.
At a share of 0.5, the viscous term's error in z^2 falls from 5e-4 to 0, and the stiffest modes keep 0.490 of themselves in place of 0.501.
The weights of implicit advection still miss the same condition by up to 1.8e-4. They were searched for stability, and no table depends on them, so they were left.
