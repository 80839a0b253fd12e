# Recovery is slow just after every disk was full

**Found by.** A fault campaign, [once](../leads/queue.md). A model that fixed saves then looked for the cause.

**How it showed.** A job with spares took 12.9 s to run again, and did so just after its lost workers had returned.

**Cause.** Most likely its last save could not be read. A save with records must commit, so it does without fragments while every disk is full. A loss before its
repair then costs a wait and a rebuild. Of 1,311 simulated losses of three workers and the leader just after full disks, those that took over 10 s all ended in a
pause for want of the save or with unsaved steps. Six real runs of a job without records took 3.4 to 5.0 s. The first guess, that spares still counted as full, found no support.

**Fix.** None. The job would have to stand still until some disk has room, or step on from its fallback, which would take saved steps back.

**Test.** `Room.KnownIssueRecoveryIsQuickJustAfterEveryDiskWasFull`, which is expected to fail.
