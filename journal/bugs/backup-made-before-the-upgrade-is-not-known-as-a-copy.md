# A backup that 0.2.0 had made was not known for a copy

**Found by.** Two models, which tested the operator's procedures and the rule for witnesses from outside.

**How it showed.** It was restored after the upgrade, and shown on the word of two workers of three that had been off since.

**Cause.** 0.2.0 made no stamp, so its copy looked like the first start after the upgrade.

**Fix.** Where there is no stamp, a `disk.json` that was last changed before it was born is a copy. `cp -a`, `tar` and
`rsync -a` all make it so. The finding is stored, since the file is soon written again. Stored folders of earlier releases are
such copies too. At first a namesake could end the wait for one of their workers, which was
[a bug](last-releases-backup-trusts-a-worker-without-its-note.md).

A plain `cp -r` of such a folder, or a file system with no times of birth, leaves nothing to tell it by. It is then like
[a snapshot](../leads/limits-coordinators.md#snapshots-of-volumes).

**Test.** `Disk.ACopyOfAFolderThatHasNoStampIsKnownAndStaysSo`, and `RollCallOfAnEarlierRelease.ACopyAwaitsEveryDisk`.

**Cost.** The first start of an earlier release's copied folder waits for all the workers that were up.
