# A flip in a copy of the viscosity was never found

**Found by.** A model that tested the solvers' checks of their memory.

**How it showed.** The job finished without an alarm, with u out by half of its largest value.

**Cause.** The case and the tables were checked, but not the values that were copied out of them at set-up.

**Fix.** The walls' wave, the uniform source and the stages' weights read the checked values. The bands, the walls' ghosts, the rules for the
step and the divergence, the solve's spacing and the spectra's recipes are a `Table` or a `Constant`, or have an entry. The settings of planes and of
averages have a sum that is taken once, and compared before anything of theirs is saved.

**Test.** `test_no_copy_of_a_setting_changes_unseen` strikes the copies of six settings in turn, with `random_flips --value`.

**Cost.** A dozen more short checksums in a step.
