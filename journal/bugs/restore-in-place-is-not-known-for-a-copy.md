# A backup that was restored in place was not known for a copy

**Found by.** Me, in asking what the tests of snapshots really did. They put back all but the stamp.

**How it showed.** Three folders were put back as `rsync -a` does it, which skips files that look unchanged. Their old
records were shown on the word of a worker that had been off since.

**Cause.** The stamp never changed, so it was never put back, and kept its time.

**Fix.** It is made anew at each start, once workers have vouched, so that no backup made before has it. Two names take
turns, or a crash between the new stamp and its record would look like a copy.

**Test.** `test_folders_that_are_restored_in_place_are_known_for_copies` in `tests/system/test_restores.py`. The test of
three snapshots now takes the folders themselves as the snapshots, and is still expected to fail.

A model that tested this from outside then restored a copy of a running coordinator, which has the present stamp. But
`disk.json` is written every second or two, so it is always put back, and then
[was changed before its birth](backup-made-before-the-upgrade-is-not-known-as-a-copy.md). That sign now counts with a stamp too.
`Disk.SoIsOneThatIsPutBackBesideItsStamp` holds it. The stamps remain for file systems that keep no times of birth.

**Cost.** A few small writes at each start.
