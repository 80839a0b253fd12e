# A rotating CaNS field over moving walls could be a mirror image

**Found by.** A model that tested the system from outside, as a lead.

**How it showed.** A CaNS field that veered against the case's rotation about y was taken as it was, in silence, if the
walls slid or oscillated.

**Cause.** The files do not say which hand their author meant. The veer decides that, but it was measured from the
wall's velocity, which itself has a hand, so it was not looked at over such walls.

**Fix.** The hand is no longer judged. Under rotation about x or y, a field with a mean flow along z must state it in
`z_axis.txt`. One without, such as a plain channel's, is as good a start either way.

**Test.** `test_a_cans_ekman_layer_turns_with_the_cases_rotation`, `test_a_cans_field_needs_a_hand_only_if_its_image_differs`
and `test_a_cans_mirror_image_under_a_deep_stokes_layer_is_noticed` in `tests/system/test_cans_starts.py`.

**Cost.** A rotating run's folder needs that file even if it has the case's hand.

**Tried and dropped.** The veer between two differences of the profile needs no wall velocity. But in 150 random cases
that were started from their own fields, it mirrored five: the cells did not resolve their Ekman layers, or they were
young.

Then the field and its image were each set against the case's walls, beyond the Stokes layer, and only a wrong veer was
refused. That missed the image of a young flow, any under a deep Stokes layer, and all under rotation about x.
