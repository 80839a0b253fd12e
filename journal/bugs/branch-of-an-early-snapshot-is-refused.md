# A branch of an early snapshot was refused

**Found by.** A model that tested starts and statistics.

**How it showed.** `submit --after` refused a branch by `initial.step` as driven the other way, though its parent reversed
only later.

**Cause.** The client judged the turn at the parent's end.

**Fix.** It leaves that to the leader, which knows the step's time. What the client foretells of the conversion is still for
the parent's end, and names that time.

**Test.** `test_a_branch_of_an_early_step_is_not_judged_by_its_parents_end`.

**Cost.** Such a branch that does turn fails in the queue, not at `submit`.
