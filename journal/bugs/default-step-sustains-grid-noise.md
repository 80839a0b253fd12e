# A laminar flow kept grid noise for ever

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** Couette flow at Re 200 and a channel at Re 520, on uniform grids with every default, never became
laminar, and dt swung.

**Cause.** Advection, viscosity in x and z, and explicit viscosity in y each had a limit that nearly filled the stages'
region. Where they met, a wave grew by 1.76 a step, until the limit on the energy's error held it.

**Fix.** One condition on the sum, in each plane, with its own explicit rates and the field's speeds
([stable-step.md](../stable-step.md)). The band and the longest step are as they were, so a step of a given size has the
same bits.

**Test.** `ALaminarFlowLosesItsNoiseWhereAllTheLimitsMeet` in `tests/unit/stepping/step_rule_test.cpp`, and
`Scan.ASlowFlowDecaysToRoundOff`.

**Cost.** Laminar flows that advection limits take up to 1.7 times the steps.
