# An emptied worker was `draining` again under a new leader

**Found by.** Seed 44 of the disk schedules, with the new planner of repairs.

**How it showed.** A worker was `drained`, and its disk was emptied. After a shutdown 13 s later, the new leader showed it as `draining` until it was heard.

**Cause.** It was still recorded as a former holder of a save that could not be read yet. That mark went only at a check of its inventory, every 15 s.

**Fix.** Nothing is written to a drained worker, so the mark goes as soon as the dataset leaves its inventory.

**Test.** That seed of `DiskSchedules`.
