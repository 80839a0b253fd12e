# Under a fixed gradient the verdict tested the friction

**Found by.** A model that used 0.3.0 as a researcher would.

**How it showed.** The verdict named the error of a number that the case sets. The bulk velocity's error was not tested,
and proved to be half of the true one.

**Cause.** One rule served both drives, and the bulk velocity remembers for longer than a batch.

**Fix.** [Its error comes from its ratio to the friction
velocity](../withheld-statistics.md#the-bulk-velocity-under-a-fixed-gradient), and is tested.

**Test.** `Convergence.UnderAFixedGradientTheBulkVelocityIsTestedAndItsErrorCoversTheTruth`.
