# Some drives took a start of any speed

**Found by.** A model that listed the manual's limits.

**How it showed.** Under a pressure gradient with moving walls or rotation about y, a field in other units started a job
in silence.

**Cause.** Such a flow may rightly have far to go, so no bound was set.

**Fix.** It has the bounds of other moving walls, but may be as fast as twice the gradient's laminar flow, as in a plain
channel.

**Test.** `test_a_gradient_between_sliding_walls_refuses_other_units` in `tests/system/test_foreign_starts.py`.

**Cost.** A start that is meant to be so needs `initial.scale = 1`.
