# An export replaced the only copy of a snapshot

**Found by.** A model that tested result folders and the commands that write them, from outside.

**How it showed.** `export --stride 4` into an archive's folder renamed a thinned snapshot over the whole one, which
`archive` had just taken off the cluster.

**Cause.** Any file of another selection counted as stale. The export's hold could still read what the cluster had let
go.

**Fix.** `archive` marks its folder of snapshots, and there no other command replaces a whole one. Asking the cluster
whether it still keeps the snapshot would not do, since `archive` frees them in batches, some time after it has written
them.

**Test.** `test_an_export_leaves_an_archived_snapshot_whole` in `tests/system/test_shared_folders.py`. It fails on
78634f5.

**Cost.** In an archive's folder, `--stride`, `--box`, `--part` and `--aligned` do not apply to the snapshots that are
there already.
