# A branch of a laminar run began with backflow at the walls

**Found by.** A model that tested the commands and their results from outside.

**How it showed.** A laminar job at Re_tau 100 started a case with a flow rate. It arrived 2.4 times too fast, the excess
was taken off evenly, and u was -1.3 at the walls. As a file it was refused, with a scale that was refused in turn.

**Cause.** The factor came from the parent's expected bulk velocity, which is a turbulent flow's. The advice was worked
out from the converted field, although a scale replaces the conversion.

**Fix.** An undisturbed laminar parent counts with its laminar bulk velocity. The advice is for the stored field.

A parent that only became laminar, or is laminar under rotation or a stable scalar, does not show that in its case. So the
solvers look at the saved plane means, and scale a job's field down if it would exceed the flow rate by over a quarter.

A smaller excess, or a file's, is taken off evenly, which [is no bug](../leads/statistics.md).

**Test.** `test_a_laminar_flow_under_a_gradient_is_scaled_to_a_flow_rate` and
`test_the_advised_scale_is_that_of_the_stored_field` in `tests/system/test_scaled_starts.py`.
`test_a_branch_of_a_flow_that_became_laminar_does_not_run_backwards` shows the solvers' part.

**Cost.** None.
