# A rotating CaNS field over moving walls may be a mirror image

**Found by.** A model that tested the system from outside, as a lead.

**How it showed.** A CaNS field that veers against the case's rotation about y is taken as it is, in silence, if the
walls slide or oscillate.

**Cause.** The files do not say which hand their author meant. The veer decides that over walls at rest, but moving
walls add a veer of their own.

**Fix.** None yet. The walls' share of the veer would have to be taken out first.

**Test.** Two cases of `test_a_cans_ekman_layer_turns_with_the_cases_rotation` in `tests/system/test_foreign_starts.py`.
They are expected to fail.
