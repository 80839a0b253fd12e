# A rotating CaNS field over moving walls could be a mirror image

**Found by.** A model that tested the system from outside, as a lead.

**How it showed.** A CaNS field that veered against the case's rotation about y was taken as it was, in silence, if the
walls slid or oscillated.

**Cause.** The files do not say which hand their author meant. The veer decides that, but it was measured from the
wall's velocity, which itself has a hand, so it was not looked at over such walls.

**Fix.** The veer is now that between two differences of the field's own mean profile, which need no wall velocity. It is
summed over both walls, so the part that their sliding adds cancels. Over oscillating walls it begins beyond the Stokes
layer. A field that already moves along z as the walls do is never mirrored.

**Test.** `test_a_cans_ekman_layer_turns_with_the_cases_rotation` in `tests/system/test_foreign_starts.py`.

**Cost.** With rotation about y, up to half of the planes of u and w are read once more. If the Stokes layer covers nine
tenths of the Ekman layer, one instant does not show the hand, and the documented axes hold.
