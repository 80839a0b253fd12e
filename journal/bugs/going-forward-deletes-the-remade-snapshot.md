# Going forward deleted a snapshot that had been made again, for the lost one

**Found by.** A model that read the mended fallback, and tried to break it on real clusters.

**How it showed.** A job had gone back for a lost snapshot, and had committed it again on four disks. Before it had
caught up, it was cancelled, or most workers were off for 15 s. It went forward to its old save, deleted the sound
snapshot, and could never be exported.

**Cause.** `can_go_forward` took "not worth making at this instant" to mean that the old output could be read. A
superseded snapshot was then let go if any other of its step was listed, readable or not.

**Fix.** Once the replay has saved, a job that can go on with it goes forward only if the old save and all its output
are fully protected. One that cannot, as when it was cancelled, goes forward only if the old records can be read and are
as safe as the new. Of two snapshots of a step, the safer stays, whichever set it belongs to.

**Test.** `WeakSaves.ASnapshotThatWasMadeAgainIsNotGivenUpForTheLostOne`. With the fix it first failed on a check of the
simulation, which let no attempt start between a lost snapshot and the saved step, and so demanded the short cut. That
check now also lets a job that rightly went back go on from a save of that same replay.

**Cost.** A job may compute steps again although their old save has returned. A cancelled job whose old records are lost
keeps both sets and does not go forward.
