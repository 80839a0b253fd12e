# A sliding wall turned off the check of units

**Found by.** A model that tested the clients.

**How it showed.** With `scale = 1`, a field with 15 times the flow rate was accepted, also by 0.4.0.

**Cause.** `require_right_units` gave up on any wall that moves, even under a flow rate.

**Fix.** Under a flow rate, the allowed range only widens by the walls' speed.

**Test.** `test_walls_that_begin_to_slide_take_a_field_only_in_the_right_units`.

**Cost.** None.
