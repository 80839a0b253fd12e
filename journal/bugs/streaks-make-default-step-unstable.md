# Smooth streaks made the default step unstable

**Found by.** A model that tested the solver's answers from outside.

**How it showed.** Streaks with no mean flow ended with p of 3e-2, and not 2e-10.

**Cause.** With one solve a step the divergence is stable only while it travels under 0.93 cells a step. The limit of
1.45 counted on the term that slows it by 3/8, but that term has the plane's mean flow. A narrow jet was worse still: it
passed for a burst, and got 2.6.

**Fix.** The survey measures the speed that the term leaves, and holds it under 0.9. Where v has almost none of the
energy the peaks are no bursts, and every cell is held to that, and to a limit on its gradient.
[stable-step.md](../stable-step.md) has the signs of a burst that I rejected.

**Test.** `StreaksAndJetsBreedNoNoise` in `tests/unit/stepping/step_rule_test.cpp`, and
`Scan.TheStepBreedsNoNoiseInParallelFlows`.

**Cost.** Shorter steps in streaky flows, and in transition. A few more operations a cell in the
survey.
