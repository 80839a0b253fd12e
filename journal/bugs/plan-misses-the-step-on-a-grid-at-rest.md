# `plan` misses the step on a grid at rest

**Symptom.** With `frame_velocity = 0`, an open channel at Re_tau 180 took steps of 0.016 with 0.5.0, and takes 0.013 now. `plan` gave 0.046.

**Cause.** The [limit on the energy's error](../steps-in-wakes.md#that-was-taken-back) sets that step, and `plan` does not estimate it between flat walls.

**Fix.** `plan` [estimates that error](../steps-in-wakes.md#a-grid-that-lags) from the eddies' speed through the grid.

**Test.** `test_plan_foresees_the_step_on_a_grid_at_rest`, and `ExpectedDt.IsWithinAQuarterOfTheStepOnAGridThatLagsTheFlow`.
