# After a restore, part 1 moved the other parts' new snapshots aside

**Found by.** A model that tested the fixes to orders and result folders from outside.

**How it showed.** Part 2 ran first. Part 1 then moved its files into `earlier`, both exited 0, and the snapshot did not open.

**Cause.** My fix for [a lost flow's output](lost-flow-stays-if-an-archive-took-the-true-records.md) moved every snapshot after
the step where the flows part, whoever had written it.

**Fix.** That rule takes only snapshots which the cluster does not list. Listed ones are compared, as before.

**Test.** `test_parts_after_a_restore_may_come_in_any_order` in `tests/system/test_repeated_results.py`.

**Cost.** None.
