# A hedge scaled the start until its turbulence died

**Found by.** A model that used the product from outside.

**How it showed.** A branch that added the manual's hedge under the same pressure gradient was multiplied by 0.23, and went laminar.
Taken as it was, it stayed turbulent, and settled at two thirds of its speed.

**Cause.** The factor was the ratio of the expected bulk velocities. That estimate spreads a drag over the whole volume, which overrates a small, dense one.
But even a true ratio would be wrong for the eddies. They go by the friction velocity, which the gradient sets whatever takes the drag.

**Fix.** The child's gradient is judged among the parent's obstacles, so only a change of the drive or the viscosity scales a field.
If the child has fewer obstacles, the factor is the nearest to 1 that lies between that estimate and its own.

| Option that lost | Why |
| --- | --- |
| No factor if the drives are equal | A gradient that differs by 1%, or new units, would still kill the turbulence |
| The factor nearest to 1 between both estimates, always | With a hundredfold gradient and a hedge it gives 2.3 for 10 |
| Scaling only the mean profile | It rests on the same estimate, and eddies without their shear die too |

**Test.** `Branches.AreScaledByTheirDriveAndNotByTheirObstacles`, and `test_an_obstacle_does_not_change_a_start_under_the_same_drive`.

**Cost.** A flow into a new forest or farm slows by itself, which takes longer than a good estimate would.
