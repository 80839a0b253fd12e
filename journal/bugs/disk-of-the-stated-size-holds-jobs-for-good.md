# A coordinator with the manual's 300 MB held every job for good

**Found by.** A model that tested [the holding of jobs for the coordinators' disks](rows-fill-the-coordinators-disks.md) from
outside. That change caused it.

**How it showed.** After nine small jobs, all deleted, no job would start.

**Cause.** The rule asked for 132 MB beyond what etcd held, and etcd keeps 228 MB once it has begun its second log.

**Fix.** The change was undone. No release had it.

**Test.** None, as the code is gone.

**Cost.** The bug that the change was for is open again.
