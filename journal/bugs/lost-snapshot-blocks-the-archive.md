# One lost snapshot held up the rest of an archive

**Found by.** A model that tested result folders from outside, as a lead from reading. It repeated at the first try.

**How it showed.** With the only copy of the first snapshot gone, `archive` wrote no later snapshot, plane or probe, so the workers' disks filled.

**Cause.** Snapshots were written in order, and the first failure ended the round before the records too.

**Fix.** It passes over one that fails while the cluster answers, writes and frees all the rest, and then reports the failure as before.

**Test.** `test_a_lost_snapshot_does_not_hold_up_the_rest_of_an_archive` in `tests/system/test_repeated_results.py`. It fails on 78634f5.

**Cost.** Each round still waits for the lost one, for up to ten minutes once another has come through.
