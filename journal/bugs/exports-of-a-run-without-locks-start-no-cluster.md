# Without file locks, exports of a run that started together all failed

**Found by.** A model that tested the fixes to orders and result folders from outside.

**How it showed.** In half the rounds, four parts of one export all exited 1, with no cluster to reach.

**Cause.** [My fix](run-without-locks-is-stopped-by-the-next-command.md) gave each command a mark, but nothing made them
arrive one at a time. Each saw another's mark, and left the start to it.

**Fix.** Arriving and leaving take turns by such a mark too.

**Test.** `test_exports_of_a_run_that_start_together_share_its_cluster` in `tests/system/test_shared_folders.py`.

**Cost.** None where there are locks.
