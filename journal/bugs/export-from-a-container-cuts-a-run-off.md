# An export from a container cut a run off from its cluster

**Found by.** A model that tested the fixes to result folders.

**How it showed.** From another process namespace, `export RUN_DIR` rewrote the live run's addresses. The run ended with
status 1 and no field.

**Cause.** It came with the fix that lets exports share a run's cluster. The export saw no nodes in its own `/proc`, and
began to start them.

**Fix.** Only the first user of a run's cluster may start it.

**Test.** `test_an_export_that_cannot_see_a_runs_nodes_leaves_them_alone` in `tests/system/test_shared_folders.py`.

**Cost.** None.
