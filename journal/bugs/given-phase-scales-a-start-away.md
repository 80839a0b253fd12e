# A given phase scaled a start away

**Found by.** A model that tried phases far from the field's.

**How it showed.** A steady flow at a rate of 1 was branched to a pulsation of 0.9, with a `phase` in its trough. From the job, it was multiplied
by 0.1, and lost 99% of its turbulent energy. From its file, a phase at the crest was refused for its units, with the advice to scale it by 10.

**Cause.** The limit on a field's speed and the check of its units both take the pulsation out first. They took out that of the case's phase,
which is the field's only if it is inherited.

**Fix.** With a given phase, a field is judged against the nearest flow rate that the pulsation passes through. The rest is a jump in the drive, and adds a uniform velocity.
The field's own phase lost, since another program's field has none, and one that was saved again would need its time.

**Test.** `test_a_phase_far_from_the_fields_adds_only_a_uniform_velocity`.

**Cost.** With a given phase and a large amplitude, the check of units passes more.
