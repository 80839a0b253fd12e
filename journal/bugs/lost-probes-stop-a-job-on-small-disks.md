# Lost output stopped a job whose disks had room for only two saves

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters.

**How it showed.** One file of probes of a weak save was lost. The job kept its fallback beside its last save, and had no
room for a third, either to go on or to compute the probes again.

**Cause.** The fallback is the only way to those probes, so it no longer gives way to saves that lack room.

**Fix.** Once a job that is to run has lacked room for 10 minutes, with too few other workers that have any, lost output
no longer holds its fallback. All else must still be as safe without it, and another job's lost start still holds it.
`status` says so beforehand. A job that could not start had no save to fail, and so never made room even when nothing was
lost. It now does, after the same time.

Deleting the last save, which the replay would make again, would have brought the probes back too. I did not do that,
since a replay that then went wrong would have cost a save that was whole.

**Test.** `LostOutputIsWorthTenMinutesOfWaitingForRoomForAThirdSave` and
`AFinishedJobKeepsTheWayToLostOutputHoweverLongItLacksRoom` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** The job stands still for 10 minutes, counted anew by each leader. The output then stays lost, as it would have
in 78634f5.
