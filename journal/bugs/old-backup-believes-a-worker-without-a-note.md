# A backup of an earlier release believed a worker that had no note

**Found by.** It was a known issue, with a test that was expected to fail.

**How it showed.** The only worker that knew of newer records had no note, as 0.1.0 always and 0.2.0 sometimes left it. The
restored copy showed its old records with no administrator's word. A live worker of 0.1.0 was believed likewise.

**Cause.** An exception in `leader/roll_call.cpp`, so that copies of those releases' folders would open by themselves.

**Fix.** The exception now holds only for folders that are not known to be copies, which is an upgrade in place. A
command that starts a run's own cluster stops it again, so it now also gives the two commands that accept the loss.

**Test.** `RollCallOfAnEarlierRelease`, and `test_a_copied_run_whose_workers_kept_no_notes_says_how_to_go_on`.

**Cost.** A copy of a folder of 0.1.0, and of some short runs of 0.2.0, needs one `accept-loss`, which deletes nothing.
