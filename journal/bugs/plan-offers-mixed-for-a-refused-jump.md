# A plan offered mixed precision for a jump that it then refused

**Found by.** A model that tested starts and statistics.

**How it showed.** `plan` gave a time in mixed precision for a flow rate that jumps over ground.

**Cause.** It asked only for the obstacles that stored jobs are held to as well.

**Fix.** It asks about the jump too. One after the job's end still counts, since a job can be extended.

**Test.** `test_a_plan_offers_no_mixed_precision_for_a_jump_that_it_cannot_serve`.

**Cost.** None.
