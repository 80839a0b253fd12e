# Without file locks, a second command stopped a run

**Found by.** A model that overlapped every pair of `run`, `export` and `archive` in one folder, with and without `flock`.

**How it showed.** Where `flock` is not supported but etcd can start, a second `run` into the folder was not refused. It
stopped the first one's cluster, with 300 shown steps unsaved, and the first then waited for ever. A `run` did the same to
an `export` of its folder.

**Cause.** The users of a run's cluster knew of each other only by `flock`, which grants everything where it is not supported.

**Fix.** There each user leaves a mark, of the kind that guards a folder of results.

**Test.** `test_an_export_into_a_run_leaves_it_its_rows` and `test_a_run_that_meets_an_export_of_it_changes_nothing` in
`tests/system/test_shared_folders.py`, without locks.

**Cost.** None where there are locks.
