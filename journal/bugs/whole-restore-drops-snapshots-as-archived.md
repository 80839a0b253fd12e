# A restore of every folder, the coordinator's first, dropped snapshots that the workers had

**Found by.** A model that tested the operator's procedures from outside.

**How it showed.** A backup of all folders was restored to get back a deleted job. The coordinator was started before the workers
had been restored. After `accept-loss` the job's snapshots, planes and probes were given up as archived, and then deleted.

**Cause.** The leader took one list of files from each disk, and a restored disk has the same id.

**Fix.** Until it is in the records, a worker's word that it lacks a dataset holds only while that process goes on calling. It is
withdrawn if the worker has started again, or has been silent for 3 s. The worker is heard anew when it returns.

`accept-loss` is still asked for, since a disk that has gone back cannot unsay that newer records exist. It then loses nothing.

**Test.** `ArchivedSinceAWholeBackup.IsKeptOnceTheWorkersHaveItAgain`, with the workers started before the order and after it.

**Cost.** If a worker is lost for good between its first call and `accept-loss`, `export` waits for what was archived, until `forget`.
