# A running coordinator's copy that `rsync` put back was not known for a copy

**Found by.** A model that tested [the fix for restores in place](restore-in-place-is-not-known-for-a-copy.md) from outside.

**How it showed.** With no start between the copy and its return, and the only worker emptied, a finished job was gone.

**Cause.** The copy had the present stamp, so `rsync` left that alone.

**Fix.** `disk.json` is always put back, and then was changed before its birth. That sign counts beside the stamp. `rsync -rc`
left neither sign, which was [another bug](copy-over-a-running-coordinator-is-not-known.md).

**Test.** `Disk.SoIsOneThatIsPutBackBesideItsStamp`.

**Cost.** None.
