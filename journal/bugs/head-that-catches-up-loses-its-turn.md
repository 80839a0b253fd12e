# A head that had to catch up lost its turn

**Found by.** A model that tried the fixes to the queue from outside.

**How it showed.** A job with unsaved steps was resized from two workers to five. Its overtaker was stopped for it, it
repeated its steps on two, and the overtaker started again on the rest. It then waited for as long as that job ran.

**Cause.** The attempt that only caught up counted as its start. That cleared `overtaken`, and ended every other job's
duty to make way for it. While it caught up it was not in the queue, so no job that started then had passed it.

**Fix.** An attempt that catches up on fewer than `min_workers` is no turn. The job keeps its place in the queue
meanwhile, and no other job grows.

**Test.** `test_a_head_that_must_first_catch_up_keeps_its_turn` in `tests/system/test_queue_turns.py`. I first wrote it
for the leader's simulation, but that rejects every attempt below `min_workers`, even one that only catches up.

**Cost.** The overtaker runs while the head catches up, so it is stopped twice, each time at a save. The leader's
records gain the optional `waits_after`.
