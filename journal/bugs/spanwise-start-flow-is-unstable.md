# A stored mean flow along z was unstable

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** p was 0.03 where it should be 1e-8, and the flow sped up with no force.

**Cause.** The term that slows the divergence acts on w only if the walls or rotation drive a cross flow, and the step
assumed that it always does.

**Fix.** The step is limited by the speed that the term really leaves, so such a flow has a shorter one. Turning the
term on for all would have cost every case a pass, and changed the bits of steps that an earlier build has shown.

**Test.** `AStoredFlowAlongZBreedsNoNoise` in `tests/unit/stepping/step_rule_test.cpp`.

**Cost.** 1.7 times the steps for such a flow.
