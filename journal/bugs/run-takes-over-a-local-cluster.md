# run stopped a cluster that was not its own

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** `run --out .` beside a local cluster named `cluster` stopped that, with another user's steps unsaved,
and exited 0.

**Cause.** Any local cluster in `DIR/cluster` was taken for the run's.

**Fix.** One that has neither a run's record nor its lock file is refused before anything is touched.

**Test.** `test_a_run_leaves_a_cluster_alone_that_it_did_not_make` in `tests/system/test_shared_folders.py`. It fails on
78634f5.

**Cost.** A run can no longer begin in a cluster that `cluster up` made for it.
