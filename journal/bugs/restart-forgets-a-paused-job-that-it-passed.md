# A restart forgot a paused job that it had passed

**Found by.** Seed 57 of the queue's schedules, once a change to repairs had shifted its random draws.

**How it showed.** Job 3 started past job 2, which was then paused. Job 3 was resized, and job 2 resumed. It waited for memory that job 3 should have given back.

**Cause.** A new attempt carried over its debts only to jobs that were active. Without the restart the debt outlasted the pause.

**Fix.** It carries them over for every job that has not ended.

**Test.** That seed of `QueueSchedules`.
