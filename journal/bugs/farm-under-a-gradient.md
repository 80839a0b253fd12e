# A farm under a gradient was expected to flow as fast as its channel

**Found by.** A model that tested the changing drives, averages and turbines before their release.

**How it showed.** The bulk velocity fell from 15.1 to 7.2, while the grid moved at 11.6. The step was 0.0042, where a frame of 6 gave 0.0075.

**Cause.** The expected speed, which sets the frame, the start and conversions, left out the thrust.

**Fix.** It includes each thrust by momentum theory. Wakes are not allowed for.

**Test.** `SlowTheFlowThatAGradientIsExpectedToDrive`.
