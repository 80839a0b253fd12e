# A queued job kept the workers that a rebuild needed

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** A job that started in the 15 s before a rebuild never made way.

**Cause.** Its debt was to the job, and the rebuild has another id.

**Fix.** A rebuild is owed what the jobs that wait for it are owed. That alone left out paused and finished jobs, which nobody
passes. So an attempt also records the jobs that had lost data when it had its turn.

**Test.** `AJobThatStartsBetweenALossAndItsRebuildMakesWayForThat`.

**Cost.** An optional field in the attempt's record.
