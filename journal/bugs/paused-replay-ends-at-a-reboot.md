# The replay of a paused job ends if all workers restart (open)

**Found by.** A model that tested the fixes of trials on real clusters.

**How it showed.** A paused job was computing its lost save again when all workers were killed. It stayed paused after their
return, and `export` waited. Nothing was lost: `resume`, or a second `pause`, takes the replay up again.

**Cause.** By reading: `catch_up_to_pause` gives up as soon as the job's save cannot be read.

**Fix.** None was tried, for lack of time. The job would have to wait without holding up a user's `pause` for good.

**Test.** `WeakSaves.KnownIssueTheReplayOfAPausedJobEndsIfAllWorkersRestart` is expected to fail.
