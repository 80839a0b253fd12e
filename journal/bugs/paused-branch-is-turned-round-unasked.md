# A paused branch was turned round unasked

**Found by.** A model that tested starts and statistics.

**How it showed.** A branch that was paused when its reversed parent finished ran turned round once resumed, with neither
`turn_round` nor `scale`.

**Cause.** The leader gave it its start and then found the turn, but only an active job can fail.

**Fix.** Such a branch goes on waiting, and fails when it is resumed. Failing it while paused would not do: its user would
resume it without having seen why, and that turns the field.

**Test.** `test_a_branch_is_judged_by_the_way_that_its_parent_flows_in_the_end`.

**Cost.** Until it is resumed it holds no start, so it follows a parent that is extended, and loses one that is deleted.
