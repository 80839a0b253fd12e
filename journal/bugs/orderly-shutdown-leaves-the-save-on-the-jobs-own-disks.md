# An orderly shutdown left the save on the job's own disks

**Found by.** A model that tested saves and repair from outside.

**How it showed.** SIGTERM to twelve workers left a job's only save on its two members. A power cut would have left it
on twelve.

**Cause.** Idle workers ended at once, though the save that the same shutdown forced needed them as holders. That save
then replaced the safe one.

**Fix.** The leader tells each worker whether to stay: for 3 s if any job is running, and then for as long as some job
has a member that is being stopped. If the stops are further apart, [the
fallback](early-worker-after-a-power-cut-replaces-the-safe-save.md) covers the weak save.

My first system test passed on 78634f5, because a small save was quicker than the idle workers' end. The second freezes
the solver, and showed a fault in the fix: a worker went by orders that could be older than the job. It now waits up to
a second for new ones.

**Test.** `test_an_orderly_shutdown_leaves_a_fully_protected_save` in `tests/system/test_weak_saves.py`, which fails on
78634f5.

**Cost.** An idle worker takes 3 to 4 s to end while jobs run, up to 80 s beside a job that is being stopped, and 15 s
if the coordinators went just before it. One optional member in the orders.
