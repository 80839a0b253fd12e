# A branch missed the phase of a slow pulsating gradient

**Found by.** Two models that tested the fixes of starts. 0.4.0 did not try to meet that phase.

**How it showed.** A tide over a canopy began at 0.02, where phase 0 has -0.50. A laminar flow's second branch began at 2.30 for 1.36.
Near the inertial period the phase was not met at all.

**Cause.** Friction decides such a swing, and the conversion guessed it from the case. A case does not even say whether its flow is laminar.

**Fix.** The solver keeps the planes' means from the first step of each period, and from a stored start. Each save and field file says
what takes its own means back to those. The estimate remains for fields without that record, and for a change of drive.
Letting the branch go on in its parent's phase would have been simpler, but a case's sine begins at time 0.
A model that tested this found that it also took back a gust or a spin-up. So the record is now used only if no table has changed since,
and the pulsation could have moved the bulk that far. [Solid ground](ground-stops-a-tides-way-back.md) needed more.

**Test.** `test_a_branch_has_the_bulk_velocity_of_phase_0`, `test_a_branch_has_the_mean_profile_that_its_parent_had_at_phase_0` and
`test_a_second_laminar_branch_meets_the_phase`; `test_a_faint_pulsation_takes_back_no_other_change`.

**Cost.** Four doubles for each height in such a job's saves. The eddies are still those of the field's own phase.
