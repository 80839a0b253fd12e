# An inviscid wave gained energy

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** An inertial wave had 1% more at time 1,000.

**Cause.** An error under 1e-6 of the energy in a step was put down to round-off, in either precision, and the step
swung about that.

**Fix.** In double that part is 1e-8, and it is added to the allowance, so the step no longer swings. A float cannot
measure less than 1e-6, so the gain of inertial waves is also foreseen from the rotation, as 0.1 (f dt)^4. The wave now
gains 0.05%. Other flows without viscosity may still change by 1e-6 a step in mixed precision.

**Test.** `AnInviscidWaveKeepsItsEnergy` in `tests/unit/stepping/step_rule_test.cpp`.

**Cost.** Flows with next to no viscosity take the shortest step, a sixteenth of what the other limits allow.
