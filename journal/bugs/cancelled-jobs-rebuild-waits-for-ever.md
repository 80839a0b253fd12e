# A cancelled job's rebuild waited for ever

**Found by.** A model that checked protection against the files on real workers' disks.

**How it showed.** After a rack was lost, the rebuild waited for more workers than were left, and neither a branch nor `export` got the save.

**Cause.** A rebuild takes its job's `min_workers`, which `resize` cannot lower once the job is cancelled.

**Fix.** The rebuild of such a job makes do with one worker. Counting the healthy ones failed if a disk was full.

**Test.** `WeakSaves.ACancelledJobIsRebuiltOnTheWorkersThatAreLeft`.

**Cost.** None.
