# A rotating CaNS field over moving walls could be a mirror image

**Found by.** A model that tested the system from outside, as a lead.

**How it showed.** A CaNS field that veered against the case's rotation about y was taken as it was, in silence, if the
walls slid or oscillated.

**Cause.** The files do not say which hand their author meant. The veer decides that, but it was measured from the
wall's velocity, which itself has a hand, so it was not looked at over such walls.

**Fix.** The field and its image are each set against the case's walls. The folder [is refused](cans-field-changed-on-a-guess.md) until it states its hand if the image veers with the
rotation, and the field either does not or is clearly further from the walls' w. The veer is summed over both walls, so
the part that their sliding adds cancels. Over oscillating walls it is measured beyond the Stokes layer.

**Test.** `test_a_cans_ekman_layer_turns_with_the_cases_rotation` and `test_a_cans_field_of_the_cases_hand_is_left_as_it_is`
in `tests/system/test_foreign_starts.py`.

**Cost.** If the Stokes layer covers the Ekman layer, one instant does not show the hand, and the documented axes hold.
`test_a_cans_mirror_image_under_a_deep_stokes_layer_is_noticed` is expected to fail.

**Tried and dropped.** The veer between two differences of the profile needs no wall velocity. But in 150 random cases
that were started from their own fields, it mirrored five: the cells did not resolve their Ekman layers, or they were
young.
