# A power cut before a worker's first note leaves two coordinators waiting (open)

**Found by.** One failure of `test_power_cuts.py`, and a model that checked my change to that test.

**How it showed.** In a cluster under a second old, the worker that returned had a save but no note. Two coordinators waited
until the third came. Nothing is lost, and 0.2.0 recovers. I first took it for an empty disk, and the test for wrong.

**Cause.** A worker with no ages of disks is no witness, and saves do not wait for its first note.

**Fix.** None was tried.

**Test.** `test_a_power_cut_before_the_workers_first_notes_is_outlived` in `tests/system/test_power_cuts.py` is expected to fail.
