# A wall that starts to slide was taken for a moving frame

**Found by.** A model that tested the clients.

**How it showed.** A channel's field in wall units was refused for a case whose upper wall slides. No release had this bug.

**Cause.** `require_frame_of_walls` compared only the mean of both walls.

**Fix.** A frame misses both. Between sliding walls, a field passes if it meets one, or if its own were at rest.

**Test.** `test_walls_that_begin_to_slide_take_a_field_only_in_the_right_units`.

**Cost.** None.
