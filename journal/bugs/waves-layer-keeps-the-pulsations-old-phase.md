# A wave's Stokes layer keeps the old phase of a pulsation

**Found by.** A model that tested the clients and starts. 0.4.0 is out by as much. It is still open.

**How it showed.** Under a wave of amplitude 0.5 on the walls and a pulsation of 50%, a laminar branch's `w` was up to 0.09 from that of phase 0.
It is exact if the parent ends after whole periods of the pulsation, and within 0.0003 under a faint one.

**Cause.** The conversion brings the mean of `u` to phase 0, and moves the field onto the wave. But the layer's shape is the work of the `u` that has carried it.

**Tried and dropped.** Exchanging the laminar layer under the stored mean for that under the new one, in a trial on the exported fields. The layer
lags its flow, so this fails where it matters. These are the misses, before and after, for a wave of period 2:

| The pulsation's period | A quarter of it past phase 0 | Half | Three quarters |
| --- | --- | --- | --- |
| 4 | 0.060, 0.022 | 0.088, 0.086 | 0.073, 0.081 |
| 16 | 0.041, 0.004 | 0.015, 0.014 | 0.016, 0.005 |

A fix needs the layer itself from phase 0, which a save would have to keep.

**Test.** `test_a_waves_layer_meets_the_phase_of_a_pulsation` holds the remedy, and expects the rest to fail.
