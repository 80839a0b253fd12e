# A passive scalar's table left the pulsation in the flow's means

**Found by.** A model that tested the researcher's clients.

**How it showed.** One and the same pulsating flow had a bulk velocity of 1.049 if a passive scalar's wall value changed within the
span, and of 1.000 if it did not. 0.4.0 gave 1.0005.

**Cause.** [The fix for gusts](gust-is-fitted-as-a-pulsation.md) gave up the fit if any table changed, also one that cannot move the fluid.

**Fix.** Only the tables that push the fluid, or feed a buoyant scalar, stop the fit. A fit could still take a passive scalar's own change
for the pulsation, so the values of that scalar's figures are plain means over the span, in the planes and in local averages. The verdict says so.
Their errors still come from the fitted batches.

**Test.** `test_a_scalars_table_leaves_the_pulsation_in_the_flow_only_by_buoyancy` and `test_a_scalars_own_change_is_not_taken_for_the_pulsation`.

**Cost.** None.
