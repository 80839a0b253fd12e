# A last save waits for room if every disk is full (open)

**Found by.** A third model that tried to break the rewritten fallback on real clusters, as a lead. It was reproduced later.

**How it showed.** Four workers had disks of 30 MB, and one was down. Two saves with three whole copies each do not fit on
those. The job's last save had all its shards, but its copies were refused for as long as it was watched, 90 s. `status`
named the full disk, and nothing was lost. With a probe the same job finished in 12 s.

**Cause.** By reading: when every worker is full, `update_storage` keeps them all as holders. So the save is never tried
with fewer copies, though it could commit so and keep the one before as its fallback.

**Fix.** None was tried, for lack of time. Uploads and repairs use the same list of holders.

**Test.** `WeakSaves.KnownIssueALastSaveWaitsForRoomIfOnlyItsOwnShardsFit` is expected to fail.
