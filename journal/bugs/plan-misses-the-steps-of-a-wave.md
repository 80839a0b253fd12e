# `plan` misses the steps of a wave of blowing

**Found by.** A laminar flow at a bulk Reynolds number of 300, on 32 x 48 x 4 cells, under a wave of 0.3 that runs upstream at twice the bulk velocity.
`test_plan_foresees_the_steps_of_a_strong_wave` has it, and is expected to fail.

**Size.** The step was 0.0019, against 0.18 between plain walls. `plan` expected 0.087. The job is slow, but not wrong.

**Cause.** The rows' `cfl` of 0.16 is a sixteenth of the default, which is the cap on `rate_for_errors`. So one of the error estimates asks for a still shorter step. It is probably the
limit at the walls, which takes the wave's smooth pressure for a burst's. That has not been shown.

**Fix.** None yet. A fixed `dt` avoids the limit.
