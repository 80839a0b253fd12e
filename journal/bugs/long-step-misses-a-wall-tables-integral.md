# A long step missed the integral of a wall's table

**Found by.** A model that studied the step.

**How it showed.** A wall's ramp, whose integral is 0.2145, delivered 1.9e-5 and 2.2e-5 too much in steps that were long by shares of 0.3 and 0.5. At a share of 1 it was 2.6e-8.

**Cause.** A table's integral needs the viscous weights to be of second order. The plain and the long set each are, the latter to its five digits.
But the condition is not linear, since the stages' times move too, so a mix of the two sets missed it by 5e-4.

**Fix.** `stages_of` takes the third stage's weight on the older velocity from that condition. It moves by at most 0.0013, out of 0.27.

**Option not taken.** A correction in `added_by_tables` alone would have kept the bits of flows without tables. It would also have left the implicit viscous term of first order.

**Test.** `Timetables.AWallsTableDeliversItsIntegralInLongSteps`, to 1e-11.

**Cost.** Other bits in every long step.
