# A scaled branch of a sliding parent missed its walls

**Found by.** A model that tested branches from outside.

**How it showed.** A branch with a flow rate, from a Couette-Poiseuille flow that had become laminar, slipped at both
walls by a quarter of its bulk velocity. One with a flow rate of the other sign slipped by more.

**Cause.** The field was scaled down to the flow rate, but the straight line that takes out its sliding was not. A flow
that ran the other way was left to the flow rate, which shifts it evenly.

**Fix.** The line is scaled too. A flow that runs the other way gets the difference as a parabola. The parabola along z
is left as it was: it is 0 at the walls.

**Test.** `test_a_branch_of_a_laminar_flow_between_sliding_walls_meets_its_own` in `tests/system/test_scaled_starts.py`.

**Cost.** None.
