# A renamed run saved under its old name

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** The run computed to its end and failed, and no later run in the new folder could read its save.

**Cause.** Nodes had their folders as absolute paths, and the store made missing parents again. Nodes were also found by
that path.

**Fix.** A local node works in its cluster's folder, with relative paths, and is found by where that folder is now. A
run notices the move, saves, stops and names the new place. Tests that looked for leftover nodes by their command line
now look at the working folder too, or they would have passed whatever was left.

**Test.** `test_a_run_whose_folder_is_moved_saves_there_and_goes_on` and
`test_a_local_cluster_that_is_moved_goes_on_saving_and_can_be_stopped` in `tests/system/test_repeated_results.py`. The
system tests fail on 78634f5.

**Cost.** A process list no longer shows which local cluster a node belongs to.
