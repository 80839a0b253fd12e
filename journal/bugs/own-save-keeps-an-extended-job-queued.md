# A job's own save kept it queued on an idle cluster

**Found by.** A model that read the rewritten fallback, and tried to break it on real clusters. 78634f5 has it too.

**How it showed.** The disks had room for two saves. A worker was off while the job ran, and then got its copies. After
`extend`, the job waited "for other jobs" with every worker idle.

**Cause.** `Room::disk_needed` credited the last save only to the members of the last attempt.

**Fix.** Any other worker is credited once with the bytes that it holds of that save, up to one rank's share. Treating
every holder as a member would ask too little of one that has only fragments.

**Test.** `Room.WhatAWorkerHoldsOfAJobsLastSaveCountsThoughItHadNoRank` in `tests/unit/leader/weak_saves_test.cpp`.

**Cost.** None.
