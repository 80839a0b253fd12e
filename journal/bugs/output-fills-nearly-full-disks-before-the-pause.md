# Output fills nearly full disks before the job pauses

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** Other files left 30 MB of each 800 MB disk. The job's snapshots took that, and its next save failed, where it should have saved and paused.

**Cause.** `fits` took three quarters of the free space, with the reserve that no save may use. 0.4.0 has it too.

**Fix.** It leaves out the reserve, as admission does.

**Test.** `Shares.TheReserveIsNoPartOfAJobsShare`.

**Still open.** A disk with under 3% free is not looked at, unless the job holds a tenth of it
(`Shares.KnownIssueAJobPausesBeforeItUsesUpTheRoomThatOtherFilesHaveLeft`). Without that exception, disks that are full for a moment would pause jobs.
