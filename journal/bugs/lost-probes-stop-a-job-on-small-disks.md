# Lost output stops a job whose disks have room for only two saves (open)

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** One file of probes of a weak save was lost. The job kept its fallback beside its last save, and had no
room for a third, either to go on or to compute the probes again.

**Cause.** The fallback is the only way to those probes, so it no longer gives way to saves that lack room.

**Fix.** `status` says what is lost, and how to give it up, after which the job goes on. More room cures it too. Deleting
the last save, which the replay would make again, would be a real fix. I did not do that, since a replay that then went
wrong would have cost a save that was whole.

**Test.** `WeakSaves.KnownIssueLostOutputStopsAJobWhoseDisksHaveRoomForOnlyTwoSaves`, which is expected to fail.

**Cost.** None.
