# A job that had gone back, and had no room, never completed a pause

**Found by.** Seeds 7000728 and 320 of the lasting faults, in the model of the cluster.

**How it showed.** A job's save was lost, and every disk that was left was full. After `pause` it stayed `recovering`, the
command did not return, and `status` no longer named the lack of room.

**Cause.** `catch_up_to_pause` waits without end to compute a lost save again. It took every failure to find a crew for a wait
for busy workers. Only the queue names other causes, and such a job is not in the queue.

**Fix.** If the free workers are enough in number but give no crew, or too few are healthy, the job is `paused` with the queue's
reason. It computes its save again by itself once it can.

**Test.** `APausedJobSaysThatItsReplayLacksRoomAndMakesItOnceThereIsSome` in `tests/unit/leader/replays_test.cpp`, and seed
7000728 in `Schedule.JobsGoOnThoughSlowly`.

**Cost.** One more choice of a crew in each round, for such a job only.
