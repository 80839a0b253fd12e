# `plan` misses the step on a grid at rest

**Symptom.** With `frame_velocity = 0`, an open channel at Re_tau 180 took steps of 0.016 with 0.5.0, and takes 0.013 now. `plan` gives 0.046.

**Cause.** The [limit on the energy's error](../steps-in-wakes.md#that-was-taken-back) sets that step, and `plan` does not estimate it between flat walls.

**Fix.** None was tried. An estimate from the core's crossing of cells would also bind in the default frame at high Reynolds numbers, so it needs fitting there too.

**Test.** `test_plan_foresees_the_step_on_a_grid_at_rest` is expected to fail.
