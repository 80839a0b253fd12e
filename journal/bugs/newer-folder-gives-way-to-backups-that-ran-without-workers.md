# A newer folder gave way to backups that had run without workers

**Found by.** A model that tested the operator's tools.

**How it showed.** The folder that was put back was set aside as an old disk.

**Cause.** Backups aged as they ran, though nobody had vouched for them.

**Fix, test and cost.** Those of [the newer folder that got no quorum](one-newer-folder-beside-two-backups-gets-no-quorum.md).
Doubting every unvouched copy would not do, since the newer folder may be a copy too.
