# One export stopped the cluster under another

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** The second waited ten minutes for a coordinator.

**Cause.** Only the command that started a run's cluster had a lock of it, and it stopped it as it ended.

**Fix.** Every user has a shared lock, and the last to leave stops a cluster that any of them started. Arriving and
leaving happen one at a time.

**Test.** `test_a_runs_cluster_lives_until_its_last_export_ends` in `tests/system/test_shared_folders.py`. It fails on
78634f5.

**Cost.** A run's nodes can outlive it, for as long as an export needs them.
