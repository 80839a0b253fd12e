# A buoyant flow that coasts was taken for convection

**Found by.** A model that read the rule for wall units.

**How it showed.** A turbulent channel was branched without a drive. With a passive scalar it had wall units, and with a buoyancy of 1e-9 it had none.
Its turnovers were counted by the plumes' speed, which is next to 0 there.

**Cause.** `is_sheared` asks the case, which knows nothing of the momentum in a stored start.

**Fix.** Where the case has no shear, the verdict looks at the span: the flow coasts if its mean wall stress is over a third of the mean square of v,
which already told rolls that follow a shear from free ones. Re_tau must be above 1 too, since noise in a fluid at rest may leave a mean flow that outlives its v.

**Test.** `test_a_buoyant_flow_that_coasts_has_the_wall_units_of_a_passive_one`.
