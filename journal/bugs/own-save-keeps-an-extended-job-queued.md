# A job's own save keeps it queued on an idle cluster (open)

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters. 78634f5 has it too.

**How it showed.** The disks had room for two saves. A worker was off while the job ran, and then got its copies. After
`extend`, the job waited "for other jobs" with every worker idle.

**Cause.** By reading, `Room::disk_needed` credits the last save only to the members of the last attempt.

**Fix.** None, for lack of time. It should credit each worker with the bytes that it holds of that save. Treating every
holder as a member would ask too little of one that has only fragments.

**Test.** None yet.

**Cost.** None.
