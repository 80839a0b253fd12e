# An inviscid wave gained energy

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** An inertial wave had 1% more at time 1,000.

**Cause.** An error under 1e-6 of the energy in a step was put down to round-off, in either precision, and the step
swung about that.

**Fix.** That part is 1e-8, and it is added to the allowance, so the step no longer swings. A float's residual cannot
show so little, but [the bends](mixed-layouts-part-in-a-rotating-channel.md) that have taken its place do.

**Test.** `AnInviscidWaveKeepsItsEnergy` in `tests/unit/stepping/step_rule_test.cpp`.

**Cost.** Flows with next to no viscosity take the shortest step, a sixteenth of what the other limits allow.
