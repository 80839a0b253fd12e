# Some drives took a start of any speed

**Found by.** A model that listed the manual's limits.

**How it showed.** Under a pressure gradient with moving walls or rotation about y, a field in other units started a job
in silence.

**Cause.** Such a flow may rightly have far to go, so no bound was set.

**Fix.** It must have 0.15 of the gradient's expected flow, and may be as fast as twice its laminar one, much as in a
plain channel. A first version measured the lower bound against the walls' speed too, and refused sound fields.

**Test.** `test_a_gradient_between_sliding_walls_refuses_other_units` in `tests/system/test_scaled_starts.py`.

**Cost.** A start that is meant to be so needs `initial.scale = 1`.
